# Lanes without idle room

[The lanes](lanes.md) ended six permanent stops, but slowed healthy work. Four tests had been marked as expected failures for that. They pass again, with their limits unchanged.

## The causes

A probe printed the free room, each lane's size and use, and the drives at work, once a simulated day.

| Cause | How it showed | Cure |
| --- | --- | --- |
| A chain's width counted the files that were on disk when the line was drawn, until the order reached them. Sweeps used them up long before | On site 1167 a campaign came while 80% of the buffer held its files. Its lane kept 66 to 73% of the cap idle for 57 days, though the line's width was 3% | The lane's size is worked out from the files that are booked now |
| A chain's early reads counted in its width, and again outside its lane | On `mesh`, pins had 40% of the cap and the unused lane 54%. Under one drive of eight read | The same. An early file is in the lane, and adds only to the turns before it is due, as in the guard |
| The 3/16 that slow productions leave to a quick one included the door, which the quick one may not use | Site 1044 had 7 to 11% free for two weeks, and the drives waited | That room is counted beyond the door |
| A task could take half of the free room. The door was taken off before that was halved | The chain of `test_ceiling.py` was refused with 12 files of 100 free | The door counts as the half that is left |
| A lane of one file costs a mount for each file | Beside twelve sick campaigns, a production took five times as long | Healthy productions' lanes widen to an eighth beside sick work, and a campaign may fill its lane whatever is left of the door |

If only its own chain's wide lane refuses a task, the refusal is now for its turn, and not for room. So the campaign goes on in the line's order, many tasks at a time.

A chain is measured with arrays: at each tick while its lane keeps over a 256th of the cap unused, and whenever that has grown by a 64th. Between two measures an early read counts outside the lane, which is safe.
A narrower chain, such as Helix with calibrations, is not measured while room is free.

## What it gains

Each figure is one run in the simulator, with no violation. *Before* is 3ad118a1. These are the sites that the cure was made for.

| Site | Figure | Without lanes | Before | Now |
| --- | --- | --- | --- | --- |
| 1167 | days over the bound | 1.05 | 1.42 | 1.03 |
| 1044 | the same | 1.08 | 1.12 | 1.09 |
| `seismic` 811 | days; mounts | 5.19; 1,687 | 5.81; 2,544 | 5.17; 1,680 |
| Twelve sick campaigns | time over one pass | under 1.1 | 5.0 | under 1.1 |
| `scattered` with 100,000 files and 1,200 cartridges, seeds 1 and 2 | days | not run | 14.23, 14.19 | 14.30, 14.04 |
| `scattered` in full, 8101 | days | 77.4 | 79.2 | **79.6** |

Site 1044 takes 1.093 against its test's limit of 1.10, so little is to spare.
The chains' cure and the 3/16 alone gave 1.035 on site 1167 and 5.21 days on `seismic`. With all but the 3/16, site 1044 takes 1.112.
Three fresh sites, which were among the worst against 0.5.0, went from 16.5 to 14.8 days (6110), from 32.9 to 31.2 (6104), and from 33.8 to 33.4 (6117). 0.5.0 takes 14.5, 27.2 and 23.9. What is left there was not traced.

Three other fresh sites got worse. Site 6108 went from 24.6 days to **135.6**, through [an older fault that it had missed by luck](bugs/wide-order-outlasts-its-block.md).
Site 6107 went from 42.8 to 45.2 days. That was not traced. Site 6102 [nearly stops](bugs/slow-production-gets-no-room-beside-pins.md), probably through the change of the 3/16.

## What failed, and wrong guesses

- The first guess was that early reads count twice on `seismic` and 1167. They do, but those lines are 1 to 3% wide. The cost came from the files that were on disk at the last plan.
- Every chain's lane first gave the refusal for the turn. With a full buffer the drive then left, where it would have waited. A small `scattered` took 7,518 mounts in place of 5,626.
- The eighth was first kept for every production with files to read, also one without a lane, or with too many held tasks. Three tests of waits beside sick work failed.
- Counting an out-of-turn task's own files in the lane as it opens would be simpler. It was not built: a failover turns them into pins, and the lane would then be too small.
- The trials found two mistakes in the measure. A new line can come before a grown campaign has marks for its new tasks, and a file can be both on disk and owed.
- `test_ten_new_plans...` compares the most pins of two runs, within two files. One of the versions on the way failed its other case, with 77 against 74. It will turn on small changes again.

## What the door still costs

The last 16th of the buffer is promised to newcomers, and any running task may fail and keep its files. So it must stand empty while tasks fill the rest. Sites whose running tasks fill the buffer lose up to that part.
The small `scattered` of seed 1 takes 14.05 days and 4,425 mounts with almost no door, against 14.30 and 6,045. Two small changes of other limits gave 14.21 and 14.23, so one run is good to about 0.1 day.
Debts could lie in the door, since they can be dropped. That needs a second check as each read is ordered, and a way out for half-read tasks. It was not built.

## Sick sites

`python -m tests.trials.lanes 0 300` gives this. The lanes were covered after every step.

| Healthy campaigns | Before | Now |
| --- | --- | --- |
| ended | 539 | 537 |
| came too late for a lane | 43 | 48 |
| sites on which one had a lane, and stopped | 4: seeds 107, 109, 123, 233 | 3: seeds 65, 225, 233 |

The campaigns of seeds 65 and 225 did not end before either, but got no lane then. On 65, a new order needs 7 files in place of 2, with the buffer full. On 225 the guard refuses a request whose lane is free, as on 354. Both causes were known.
Of the seven seeds that were open, 107, 109, 123, 969 and 999 now end. A chain keeps its lane through a new order, and needs less room for it. Seeds 233 and 354 are still expected failures.

## Bad weeks

`bench/scoreboard.py weeks --seeds 9731 9732 --policy carousel` makes these sites, and `bench/drive_time.py` splits the drives' time. No rule was tuned on these seeds. The runs came before the second item under *What failed* was mended.
The days are those of all drives, on seed 9731. *Idle* includes drives that are down: 0.5 day in `beamlines` and `radio`, and about 0.3 in `trains`.

| Week | Pace | p99 stretch | Reading | Second reads | Moving | Mounting | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `trains` | 1.15, 1.14 | 1.3, 1.3 | 3.61 | 0.31 | 0.22 | 0.48 | 0.41 |
| `weather` | 1.14, 1.13 | 1.5, 1.3 | 3.76 | 0.08 | 0.20 | 0.77 | 0.19 |
| `sky` | **1.27, 1.27** | 1.3, 1.3 | 3.15 | 0.27 | 0.46 | 0.39 | 0.26 |
| `biobank` | 1.03, 1.03 | 1.3, 1.5 | 3.50 | 0.24 | 0.13 | 0.39 | 0.75 |
| `beamlines` | **1.22, 1.23** | 1.3, 1.6 | 2.58 | 0.35 | 0.11 | 0.46 | 0.76 |
| `seismic` | **1.27, 1.28** | 1.3, 1.4 | 3.68 | 0.08 | 0.19 | 0.51 | 0.77 |
| `films` | **1.16**, 1.12 | 1.4, 1.4 | 3.07 | 0.15 | 0.10 | 0.23 | 0.47 |
| `radio` | **1.16**, 1.11 | 1.4, **2.3** | 2.46 | 0.22 | 0.09 | 0.29 | 0.69 |

The target of 1.15 for the pace is missed in 8 runs of 16. No run here had a pace of 1.64 or a p99 stretch of 6, which other seeds have shown.

### What stands in the way of the pace

The pace's divisor allows for requests and for drives that are down. It allows nothing for sickness, for second reads, or for the last tasks' run time. `badweek.py --without` shows what each part costs, against the whole week's divisor:

| Seed 9731 | The whole week | Without sickness | Without any request |
| --- | --- | --- | --- |
| `sky` | 1.27 | 1.11 | 1.19 |
| `seismic` | 1.27 | 1.12 | 1.19 |

So both miss the target even if their requests cost nothing, and both meet it without their sickness.

- In `seismic` the broken campaign reads every file, so the first promise stops the drives. They idle for 0.77 day in place of 0.09. Filling the rest of the buffer would win about 0.06 day, and leave the urgent campaign no room.
- In `sky` the slow farm reads half of the interleaved fields. The other half is read first, with a locate for each gap, and the rest on a second pass. Moving takes 0.46 day in place of 0.17. The alternative is to idle for most of two days. The last stacks run for 0.13 day after the last read.
- In `beamlines` second reads take 0.35 to 0.42 day, or 10 to 12% of the divisor. Which of them could be avoided was not traced.

### The longest waits

Five stretches of 2.0 to 2.5 were traced, to two causes. The three largest, of 3.5 to 5.1, were not.

- A request waits for another request's turn on the same cartridge, for up to half an hour. A cartridge has one head, so one of them must wait.
- A production in its last hour has so little need left that no request outranks it. In `radio` 9732 three requests waited for 37 to 82 minutes so.
  With two lines in `Turns.may_cut`, a quick campaign may cut one that declared over 16 hours, however little is left. That took the p99 stretch from 2.3 to 1.3, and the pace from 1.108 to 1.112. `beamlines` 9731 did not change.
