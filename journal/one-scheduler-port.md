# One scheduler in the product

The model's scheduler ([room](one-scheduler-room.md), [drives](one-scheduler-drives.md)) has no storage nodes, no failover and no failing reads.
This entry says how it became `core/recall/steering/`, where it departs from the model, and why it is still off by default.
[docs/steering.md](../docs/steering.md) has the rules and the proof. `CAROUSEL_STEERING=1` switches it on.

## The proof stays the guard

[PORT.md](../bench/model/PORT.md) planned to record the line and each open task, and to check the proof with two counters. That was dropped before it was built.
The model's proof counts on every open task to end. On a cluster, a node can be lost with a part of each open task's inputs, and with the room to read them again.
Open tasks would then have to be closed again, and the proof says nothing about the pins that this leaves.

The guard of 0.5.0 ([gridlock.md](gridlock.md)) has an invariant about the disk alone, which no loss can break. So the steering asks the guard for each linked file.
Open tasks, debts and pins are hints in the leader's memory, and a new leader counts them again from the buffer. This has three gains:

- There is no new record. A buffer of 0.5.0 goes on as it is, and `tests/trials/test_steering.py` lets the two schedulers take turns under faults.
- Node shares, old disks and splits of the cap keep their tried code.
- When nothing moves, all hints can be dropped, and the guard's first task is opened.

It has two costs. The guard, the proposals and the splits stay, so less code goes at the switch than was planned.
And the guard counts a stalled campaign's backlog as early files, which makes it tighter than the model's counters.

A small linked request needs no new proof. It is promised room after the line's end, up to an eighth of the cap for all requests and a 16th for one party.

## What the product needed beyond the model

Figures are from `bench/scoreboard.py` on seed 1, or from the scene named. Each row compares two runs that differ in little else. Other rules changed between rows.

| Rule | Why | Before | After |
| --- | --- | --- | --- |
| All times scale with the cost of a mount: an "hour" is 30 mounts | Tests and disk pools mount in seconds. | | |
| Productions begin no sweep while a linked newcomer waits for its line | The model plans at once. Sweeps that began meanwhile each became a front. | `joined`: 3,441 mounts | 1,369 |
| A request that outranks a production is exempt from its party's excess | `badweek.py` lists a group `production` but puts no campaign in it. The model takes no group to mean that one. The product does not. | `weather`: urgent 23 h | 3 h |
| A cartridge counts as at least usually full when strays are told from leads | A sparse campaign took its strays for leads. | `scattered`: own pins 11% | 5% |
| Cartridges are ranked by ties, by the inventory or by the line, whichever keeps least on disk | The guard's order is not the model's line. | `hugeflats`: 21 days | 14.5 |
| Early reads are priced by their place among the unswept cartridges | | `scattered`: 14.5 days | 14.3 |
| A request asks the guard for each file, and ignores its least headroom | Beside a stalled chain that headroom was 0, with 12% of the cap free. | `seismic` 201: urgent 6 h | 3 h |
| A much-read file is read first on its cartridge | No task can commit without it. | 1 TB job, 0.5.0: 196 s, 49 mounts | 168 s, 25 |
| A quick campaign's short stop is a sweep if it does not outrank a production there | As an errand it cost a second pass over the cartridge. | 1 TB job: 254 s | 157 s |
| A much-read file does not lead even in a campaign of few tasks | A drive at that file opened all tasks, which were then read by errands. | 2 GB job: 69 s | 51 s |
| Haste is computed from bytes and mounts with today's drives | A campaign that came before the library was heard, or while the drives were lent, was never quick. | | |

The 1 TB job is `bench/uneven.py`'s shape in the simulator: 24 cartridges and drives, files of 250 MB, and three campaigns that read 100%, 30% and 15%.
The last three rows were found on real processes, where the steering first took 90 s against 53. No simulated workload had an archive so small that every campaign is quick.

The scenes of the old scheduler's tests asked for more: a reserve for a healthy production's largest task, a limit on held tasks and on a party's sick requests,
reading on for a stalled sharer when nothing else is left, and half a buffer for a new leader that does not know the backlogs yet. The model has none of these.
So the code has more exceptions than the model, and the manual's two pages leave out the smallest.

## Tried without gain

All on `scattered`, where the steering takes 14.33 days and 6,506 mounts. The model takes 13.9 and 4,395, and 0.5.0 takes 13.8 and 3,835.

| Change | Days | Mounts |
| --- | --- | --- |
| Debts get a mount at a 400th of the room, not a 96th | 14.36 | 7,183 |
| Productions too ignore the guard's least headroom | 14.24 | 6,816 |

Ranking the cartridges by name alone, and keeping far followers from sweeping when room is tight, gained nothing either.

## Results

RESULTS
