# One scheduler in the product

The model's scheduler ([room](one-scheduler-room.md), [drives](one-scheduler-drives.md)) has no storage nodes, no failover and no failing reads.
This entry says how it became `core/recall/steering/`, and where it departs from the model.
[docs/internals/steering.md](../docs/internals/steering.md) has the rules and the proof.

## The proof stays the guard

[PORT.md](../bench/model/PORT.md) planned to record the line and each open task, and to check the proof with two counters. That was dropped before it was built.
The model's proof counts on every open task to end. On a cluster, a node can be lost with a part of each open task's inputs, and with the room to read them again.
Open tasks would then have to be closed again, and the proof says nothing about the pins that this leaves.

The guard of 0.5.0 ([gridlock.md](gridlock.md)) has an invariant about the disk alone, which no loss can break. So the steering asks the guard for each linked file.
Open tasks, debts and pins are hints in the leader's memory, and a new leader counts them again from the buffer. This has three gains:

- There is no new record. A buffer of 0.5.0 goes on as it is, and the two schedulers took turns under faults in about 40 trials before the old one was deleted.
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
| A paused campaign gets a drive last | 1,500 paused requests went before one that was resumed. | `bigsite.py`: 12 s to its first commit | not run again |
| Haste is computed from bytes and mounts with today's drives | A campaign that came before the library was heard, or while the drives were lent, was never quick. | | |

The 1 TB job is `bench/uneven.py`'s shape in the simulator: 24 cartridges and drives, files of 250 MB, and three campaigns that read 100%, 30% and 15%.
The last four rows were found on real processes, where the steering first took 90 s against 53. No simulated workload had an archive so small that every campaign is quick.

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

These are seeds 201, 202 and 203 of the bad weeks, which no rule had been tuned on. Each ran once, on commit daa1755d, under the referee. The steering had no violation.
Release 0.5.0 queued requests for too long in all three runs of `biobank`. Bold figures miss the target.

| Week | | Pace | p99 stretch | Urgent campaign, hours | Over its calm time | Mounts, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| target | | 1.15 | 2 | | 2 | |
| `trains` | 0.5.0 | 1.25, 1.28, 1.24 | 1.2, 1.2, 1.3 | 21.3, 22.9, 3.7 | 8.2, 8.5, 1.2 | 3.5, 3.9, 3.6 |
| | steering | 1.10, 1.12, 1.11 | 1.3, 1.2, 1.4 | 2.6, 3.3, 2.6 | 1.2, 1.1, 0.7 | 2.0, 2.1, 2.1 |
| `weather` | 0.5.0 | 1.30, 1.26, 1.32 | 2.0, 62, 58 | 30.3, 26.1, 27.4 | 7.4, 6.7, 8.6 | 6.4, 9.1, 7.8 |
| | steering | 1.11, 1.12, 1.12 | 1.3, 1.3, 1.3 | 2.2, 2.5, 2.1 | 1.0, 1.0, 1.0 | 5.1, 5.3, 5.2 |
| `sky` | 0.5.0 | 1.45, 1.47, 1.44 | 1.3, 1.3, 1.3 | 21.0, 11.8, 23.7 | 13.1, 6.9, 8.5 | 6.2, 6.7, 6.4 |
| | steering | **1.26, 1.24, 1.25** | 1.3, 1.3, 1.3 | 1.6, 1.3, 1.8 | 1.1, 1.1, 1.0 | 2.5, 2.4, 2.4 |
| `biobank` | 0.5.0 | 1.04, 1.06, 1.06 | 1.3, 1.5, 1.4 | 2.9, 7.0, 3.5 | 1.1, 3.2, 1.1 | 2.6, 3.0, 2.9 |
| | steering | 1.00, 1.02, 1.00 | 1.3, 1.5, 1.3 | 2.7, 5.4, 2.5 | 1.4, **2.5**, 1.4 | 1.8, 2.0, 2.1 |
| `beamlines` | 0.5.0 | 1.20, 1.21, 1.23 | 1.3, 12.7, 2.7 | 2.4, 3.9, 16.5 | 1.0, 1.7, 4.0 | 5.3, 5.4, 6.6 |
| | steering | **1.19, 1.22, 1.19** | 1.2, 1.3, 1.3 | 2.2, 1.8, 3.2 | 1.0, 1.0, 1.0 | 2.9, 3.6, 3.1 |
| `seismic` | 0.5.0 | 1.31, 1.32, 1.31 | 48, 55, 40 | 12.9, 15.8, 12.5 | 4.5, 4.7, 3.7 | 2.5, 2.5, 2.3 |
| | steering | **1.25, 1.26, 1.26** | 2.0, 1.4, 1.3 | 6.0, 4.2, 2.1 | **3.2, 2.2**, 1.2 | 1.8, 1.8, 1.8 |

In the geometric mean, the pace is 8% better, the mounts are 41% fewer, and the urgent campaign takes 23% of the time. The mean of the campaigns' ends is equal.
That mean is 12 to 25% later in `trains` and `biobank`. The pace is worse than 0.5.0's once, by 1%, in `beamlines` 202.
The request that asks the guard for each file came later, from `seismic` 201. So that run is no longer fresh.

The causes of the misses in pace, as far as they are known:

- In `seismic`, the stalled chain holds about half of the cap, and pins a quarter. It reads every file of the other production, so promise 1 keeps the drives idle for most of the 19 hours of the fault.
- In `beamlines`, the last campaign is bound by its own pool, which is slow for a day.
- `sky` was not traced. The model has the same pace there.

On the corners and the tables' workloads, with seed 1, the steering's last end is within 1% of 0.5.0's, with these exceptions. Several of these were tuned on.

| Workload | Days, 0.5.0 | Steering | Model |
| --- | --- | --- | --- |
| `hugeflats` | 19.3 | 14.5 | 14.7 |
| `crush` | 64.4 | 63.0 | 63.7 |
| `conditions` | 47.1 | 46.2 | 46.1 |
| `flood` | 6.29 | 6.15 | 6.13 |
| `urgent` | 13.7 | 13.9 | 13.8 |
| `interrupted` | 13.8 | 14.1 | 14.2 |
| `scattered` | 13.8 | 14.3 | 13.9 |
| `sparse` | 0.84 | 0.91 | 0.91 |

The loss in `sparse` is a task that straggles after the last read. On seeds 2 and 3 the steering takes 0.79 and 0.83 days, and the old scheduler 0.79 and 0.82.
A wrong guess was that long cartridges began too late. Starting them earlier changed nothing. `outranked`, `analysis`, `deluge` and `series` have no result with the steering.

The crowds' waits did not improve. The p99 stretch is 436 against 439 in `flood`, 17.8 against 17.7 in `monday`, and 3.1 for both in `picks`.
The model has 434 in `flood`. All ran without `keep_for = "started"`.

## What it costs

Under the profiler, the steering takes about 40% of a simulation, and the old scheduler about 20%. So the leader needs about a third more time for each task.
The profile is flat. A sweep opens tasks with one input one by one, and books each file as a debt just before it orders the file.
Opening a whole tranche at once would save about a tenth of a simulation. It was not built.

`bench/bigsite.py` ran once with each scheduler, side by side on a busy machine, with 8 million files and 1,500 campaigns. It has not run with 200 million files.

| | Old | Steering |
| --- | --- | --- |
| `submit` of the big campaign | 2.8 s | 3.6 s |
| p99 `submit` in the crowd | 0.23 s | 0.28 s |
| p99 `status` in the crowd | 0.14 s | 0.21 s |
| Failover, until `status` answers | 1.1 s | 1.8 s |
| The leader's memory with the big campaign | 1.0 GB | 0.9 GB |

## After the switch

Limits and the timer of cuts changed after the table above. So the weeks were run once more, on the fresh seed 301 and the code of the switch. The referee found no violation. 0.5.0 was not run on this seed.

| | `trains` | `weather` | `sky` | `biobank` | `beamlines` | `seismic` |
| --- | --- | --- | --- | --- | --- | --- |
| pace | 1.11 | 1.13 | **1.24** | 1.01 | **1.21** | **1.26** |
| p99 stretch | 1.2 | 1.3 | 1.2 | 1.8 | 1.3 | 1.6 |
| urgent campaign, hours | 2.7 | 2.5 | 2.3 | 4.0 | 1.6 | 2.0 |
| over its calm time | 1.23 | 1.04 | 1.00 | 1.03 | 1.00 | 1.11 |

**Helix in full has no result with the steering.** Its simulation was stopped after 44 CPU-minutes, and the old scheduler's took 25. So the leader's cost for each task may be much higher than before. It [ran to its end later](sweeps-in-batches.md).

The test of the main job on a stand-in for Lustre timed out in one run of the whole suite, and passed in 16 runs alone. One file was never restored, and the site was overdue with that file.
The stand-in marked a restore as running before it started the restore, so a kill of the gateway between the two would leave exactly that. The stand-in now does both in one step. A model that had not made that change then tested the cause:

| trial | result |
| --- | --- |
| the stage command is killed at a random moment | The old stand-in left 17 marks with no restore in 53 kills. The new one left none in 57 |
| one such mark is planted in the whole test | It times out at the same wait |
| the whole test with the old stand-in: 30 runs on a loaded machine, 28 on one core, and 8 with the kill aimed at a restore | None failed. The stand-in was in that gap for 0 to 8% of the 2 s before the kill |
| the only other way to an endless `waiting` that was found: a stage command whose end the gateway misses | None in 8,000 commands on two cores |

So the gap was real, and it gives the symptom. The failed run's folder is gone, so nothing proves that it was the cause that time. The change weakens no check of the product.
