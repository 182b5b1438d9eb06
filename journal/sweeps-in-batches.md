# Sweeps in batches

**Problem.** The simulation of Helix in full had been stopped after 44 CPU-minutes with [the steering](one-scheduler-port.md). The old scheduler had taken 25. Nobody knew whether it was slow or stuck.

**It was slow.** It advanced evenly, at 165 µs a task, and would have ended after 80 minutes on that busy machine. A sampling profile gave the steering 44% of the time, and the old scheduler 11%.
A sweep asked all the rules for room about each file, booked the file as a debt, and settled that debt a moment later.

Of three suspects, only that one mattered. `Books.recount` and the proofs did not show in the profile, since Helix has no linked task. They mattered for [the length of a step](short-steps.md).
An earlier guess that opening a tranche at once would save a tenth was wrong: it saved 36%.

## The design

`steering/batches.py` takes a sweep's next files together, while only tasks with one input read them.

- It sorts the files into *kinds*, by the campaigns that read them. Helix has at most four kinds.
- It counts the whole batch as booked, and asks `Room.refusal` about the largest file of each kind. The limits only tighten as files are booked, so every earlier file would have passed too.
- The first file of each kind is opened like any task. So loans, reserves and wake-ups have no second implementation.
- A debt, a linked reader or a refusal ends the batch, and the sweep goes on file by file.

| Option | Verdict |
| --- | --- |
| Rewrite the rules for room with arrays | Rejected on paper. Each rule would exist twice, and the rules still change |
| Ask the rules once for each kind | Chosen. The rules changed several times afterwards, and the batches did not |
| Try batches on cartridges that linked tasks read too | Removed. Nearly every try failed, which cost 5.6% of `joined` |

The schedule did not change. All 1.4 million commits of a twentieth of Helix have the same digest, and so do 60 seeded trials. That is not guaranteed: within one batch of a limit, a sharer can be marked as welcome a little later.

## What each change gains

This is the first 0.8 days of `workloads.py helix --cartridges 300`, which has Helix's grain. The four runs shared one core at the same time, since the load on the machine changed CPU times by a third.

| | µs for each task |
| --- | --- |
| The steering as it was | 121 |
| With batches | 78 |
| And dispatch stops searching for a file's sharers once it has found all | 72 |
| 0.5.0 | 63 |

`bench/schedule.py` now uses the allocator that `carousel simulate` uses. That gained 13% in a like pair of runs.

**Helix in full now ends after 67.42 days with no violation, in 32 CPU-minutes.** That was at a load of 50 on 32 cores, with the trace written. Its longest step took 0.2 s. **The aim of well under 25 minutes is missed.**

## At 20,000 commits a second

`bench/leader_cost.py` showed what the simulator had not: a commit cost the leader 1.67 times what it does in 0.5.0. There, tape is 20,000 times as fast, so the slots are short and most sweeps leave a backed-up campaign out.

| Change | Its gain |
| --- | --- |
| A step stops searching for sharers after four misses in a row. Tasks that arrive in a flood are queued by campaign, so the search went through 64 tasks and found nothing | Dispatch fell from 48 to 16 µs a commit, under the profiler |
| A batch skips the rows that the sweep would leave out, with arrays | The step fell from 61 to 50 µs, under the profiler. With the first change, the whole is 1.33 times 0.5.0's |
| Any sweep does so after 32 such files | Not measured by itself |

These are CPU times on a quiet 32-core EPYC VM, with the two releases in turn, and a fresh seed. The simulations have 400,000 files on 120 cartridges. A third run of the new code had other work beside it, and was cut off with no figures.

| | 0.5.0 | Now |
| --- | --- | --- |
| The leader's µs for a commit | 28.5, 33.0, 30.0 | 41.2, 34.0 |
| `helix`, s | 29, 34, 33 | 47, 46 |
| `joined`, s | 28, 29, 27 | **65, 66** |

So short a `helix` is dearer than the whole, since its last hours weigh more. The steering then cuts sweeps short to level the cartridges, and orders their reads again. A twentieth of Helix takes 664 mounts, and 318 in 0.5.0.

## What stands in the way

The profile is flat: no function has over 5% of it.

| Part | Share | µs for each task | 0.5.0 |
| --- | --- | --- | --- |
| The simulated drives, nodes and workers | 23% | 17 | 17 |
| Dispatch | 23% | 17 | 8 |
| Reports and commits | 18% | 13 | 13 |
| The steering, with the orders | 12% | 9 | 7 |
| Files that arrive | 9% | 6 | 7 |

- A steering that cost nothing would leave 63 µs, which is what 0.5.0 takes. So the scheduler is no longer what to speed up.
- The gap to 0.5.0 is [the sending of a file's tasks to one worker](tasks-that-share-a-file.md). It hands out over half of Helix's tasks one at a time. Taking sharers in runs would help only the simulator's workers, which have 2,500 slots each.
- `perf` puts 36% of the time in the interpreter's loop, and the rest in making, finding and freeing objects. So compiling the modules could gain 1.5 times at most. More needs attempts and results in columns, on the wire too.
- Helix needs 5 tasks a second, which is a 3,000th of a core. So this cost limits simulations and sites with tiny tasks, and not Helix.

**Linked tasks still go one by one.** ([Those with shared inputs no longer do](commits-with-shared-inputs.md).) In `joined` the steering has 55% of the time, which is about 90 µs a file. Opening a task makes pins, and the next task's answer depends on those pins, so one question cannot stand for a batch.

**Small batches gain little.** On a site with requests, a drive's order is topped up by about ten files at a time, and a file then costs 60 to 70 µs.

## Mistakes

The first version crashed when a batch found no file while a debt was open, since an empty list becomes an array of floats. The trials' buffers are too small for batches, so they could not find that. A simulation of `scattered` did.

The search past unwanted rows first began with a stretch of no rows if a cartridge had only debts, and then never ended. That was found by reading. Both bugs now have tests.
