# Tasks that share a file go to one worker

**Problem.** Overlapping campaigns read each staged byte 1.45 times on Helix. A worker fetches a file once for all its attempts that want the file together, but the leader
dealt a file's tasks to different workers. With six workers the job made 2.67 to 2.73 *hops*, or bytes on the network for each byte from tape. With one worker it makes the least, 2.29.

**Design** (`core/tasks/sharers.py`). When a task with a first input of 2 MiB or more gets a slot, the other ready tasks with that input follow it, in the same message.

- They use the worker's free slots. While tasks queue in the pool, two more may wait on the worker. No task waits on a worker while the pool has a free slot.
- A file makes its tasks ready in one step, so a sharer is found by bisecting each campaign's queue for that time. There is no new index.
- A sharer overtakes more urgent campaigns, which conflicts with the shares of slots. So a campaign may overtake only a few times between two turns of its own.

## How far a campaign may overtake

Workers that fetch a file, on average, in the simulator: 1,500 files, read by campaigns of 100, 30 and 15%, one seed. The least is 1.

| workers × slots | sets the pace | before | one task for 16 slots | **for 8** | for 4 | no limit |
| --- | --- | --- | --- | --- | --- | --- |
| 6 × 4 | slots | 1.38 | 1.23 | **1.21** | 1.18 | 1.01 |
| 20 × 8 | slots | 1.43 | 1.14 | **1.10** | 1.07 | 1.01 |
| 4 × 32 | slots | 1.34 | 1.13 | **1.12** | 1.08 | 1.00 |
| 50 × 1 | slots | 1.45 | 1.27 | **1.25** | 1.22 | 1.01 |
| 20 × 8 | both | 1.43 | 1.08 | **1.08** | 1.08 | 1.08 |
| 20 × 8 | tape | 1.45 | 1.00 to 1.01 | | | |
| 50 × 1 | tape | 1.45 | 1.45 | | | |

With no limit nearly every file is fetched once, but the campaign of 30% ended up to 31% later, since its tasks each brought a task of the large campaign along. With one task for 8 slots it ended
1 to 6% later. The last campaign's end moved by under 1% in all rows. Workers of one slot gain nothing while slots are free, since a task never waits beside an idle worker.

On real processes (`bench/uneven.py --median-mb 10 --sigma 0.8 --percent 10 --slots 24 --workers 6`, one task for 16 slots), hops fell from 2.67 to 2.41. With `sleep 0.5` in each task they fell from 2.73 to 2.52.
On loopback the CPU and the rate did not change beyond the noise, since the worker's copy for a sharer cost nearly as much as a fetch. The gain is the network's: a tenth of all traffic, and a fifth of the nodes' sending.

Tasks with several inputs share only if they have the same first input and became ready together. Campaigns with `in_place` go [to their inputs' machines](in-place.md) instead.
