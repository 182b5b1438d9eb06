# Why the lab's `pause 1` runs out of time

A model that wrote neither the scheduler nor the scene ran controls at ad5e1b6e. Each ran once, at a load of 95 to 140 on 32 cores, so the times are rough. **The scene is unchanged, and still fails.**

| run | result |
| --- | --- |
| the scene | No crawl. The load submits a campaign of 338 tasks at 324 s, which rests at about 510 s, where 400 are allowed |
| the campaign cancelled, not paused | The sharer is slower: 1,020 of 1,499 tasks after 650 s |
| the strangers alone, in 12 MB | 99 s, with 1.1 to 3.2 slots busy |
| the same, in the 6.5 MB that the pause leaves | 228 s |
| the scene with no limits, twice | The sharer ends 360 and 237 s after the suspension, while the load adds 7 and 3 large campaigns |

**Its verdict is that the test is wrong.** One sweep at that site takes about 400 s, and the load adds work late. No promise gives the sharer 120 s against new campaigns. And all three controls break the rule of four busy slots, with nothing stalled.

A slowdown is real too: the strangers took 318 s beside the pause, against 228 s. That fits [the third cause](bugs/crawl-beside-stalled-campaign.md).

**A replacement was not taken yet.** It counts the 400 s from the last large submission, fails under 40 commits in 120 s, adds no large campaign after the suspension, and asks for a third of a slot in place of four.
That last figure is looser, and rests on one control. One run met its waits, but was ended before the other checks were judged.

## With the scheduler of 0.6.0

**The lab still has no verdict, and the scheduler is at fault too.** One real run timed out. That run shows nothing: its tasks had too little CPU, so its slots were full at 4 commits a second.
The scene was then played in virtual time, with the lab's files and the EOS site's mount rule.

| load | result |
| --- | --- |
| the lab's own, seed 1 | 34 commits a second at first. Once the paused campaign held about half of the buffer, 1 to 2 a second from 150 s until the run was ended at 650 s. No task was ready, and 5.5 of 12 MB were free. The cause was not traced |
| five of its campaigns, with the pause after 12 s | All others end |
| the same, with the pause after 1 s | **All work stops** by 72 s, and had not moved at 250 s. No visit is open, and 4.3 MB are free |
| the same, with no pause | Work goes on, but the campaign with a common input has no commit at 102 s |

In the third row the paused campaign holds only 0.6 MB. The other campaigns' reads have left 7 MB on disk for a campaign whose tasks all share one file of 30 kB.
That file was never ordered, so none of those tasks ran. `why` said that the reads wait for room, and did not name the pause.

## The stall's cause, and its fix

The first guess was a limit: the pins (7.1 MB) and the line's width (4.9 MB) fill the cap, and `Room.refusal` answers `PINS` or `TURN`. Opening past the limits would not have read the shared file, since **the guard refuses that file too**.

1. Rule 3 refused the line's first task, which shares an input with the paused campaign.
2. A later task of that campaign reads a file of 1.2 MB, which needs 4.9 MB with the gaps on four nodes. Beside the pins, 3 kB were left for files out of turn.
3. Another order fits. But the replanner sought another order only if the first task's own campaign was halted, the task was held, or its cartridge was closed. `Demand.barred` could name further files, and nothing set that field.
4. No rule refused 311 of the last campaign's tasks. But a sweep stops at its first `PINS` or `TURN`, to follow a line that could not move.

Now a first task that a sick sharer holds up counts as blocked, once nothing moves. [The rules](../docs/internals/steering.md#beside-a-sick-campaign) have two parts.
The table counts the tasks that still wait when all work has stopped, though nothing links them to the paused campaign. The small scenes are those of `tests/core/recall/test_line_behind_a_sharer.py`.

| | the third row | small scenes 5 and 35 | small scenes 200 to 259, not used for the design |
| --- | --- | --- | --- |
| before | 584 of the last campaign | 36 and 99 | 594 tasks, in 10 scenes |
| another order is sought | 0 | 17 and 66 | not run |
| and sweeps pass what waits for the line | 0 | 0 and 0 | 30 tasks, in 5 scenes |

No scene got worse by that count, and each finished after the resume. The buffer ends fuller, since more tasks run and leave files for the paused campaign.

- **A loop that the fix exposed.** In scene 19 the new first task had a file that fitted on no node. The way out opened the task, dropped the debt and asked for a plan, every 9 s. That file is now left until a node has room.
- **Not tried: opening the first task past rule 3.** Task after task, that would fill the buffer for the paused campaign.
- **Not tried: answering `SHARER` in place of `TURN`.** The way out skips a campaign that waits for another, and the replanner seeks an order only while room is lacking.
- **Still open.** In scene 99 the guard refuses one file that three unlinked tasks read. The five scenes above were not traced. The rule waits until nothing moves, so it does not end the crawl of the first row.

`tests/core/recall/test_lab_pause.py` is the third row. It required that all work had stopped by 90 s, which was the stall itself. It now waits until work stops, and makes the same check.

The bad weeks `sky`, `seismic` and `weather`, on seed 811, have the same days, pace and stretch with the fix as without it.
