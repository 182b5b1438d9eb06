# Where the steering lost to 0.5.0, and why

[The port](one-scheduler-port.md) was better than 0.5.0 in the mean, and worse in places. This entry takes those places by cause. [Mount rules](steering-under-mount-rules.md) have their own entry.
All figures are from virtual time, and each is one run. On a bad week, 2% is noise. Tuning used seeds 1, 7, 201 and 9601, and sites from 12000 to 12095.

Two measurements found every cause. One splits the drives' time into reading, locating, mounting and idling, for every six hours.
The other prints each production's open bytes, pins, debts, room and last refusal, with a count of the visits by kind.

## Relief began sweeps

The product had never run the random sites with crowds. Of the 39 that both versions finished in 100 s, five ended 5 to 14% later than in 0.5.0.
On site 12013, the one production had debts on 170 of 400 cartridges, its window was full, and its median visit read for 11 minutes.

Relief opens the tasks around old pins, which lie all over the archive. Their inputs were marked as leads, so a drive that paid them swept on, and called further drives.
Each such front made new pins for the next relief. Relief also mounted a cartridge to free half a minute of reading.

| First nine days: the productions' mounts | Site 12013 | Site 12049 | `scattered` |
| --- | --- | --- | --- |
| as it was | 1,376 | 3,785 | 3,743 |
| no relief, which lets pins pass half the cap | 617 | 2,481 | 3,416 |
| a mount must free a 1,000th of the cap, not a 4,000th | 644 | 2,837 | 3,549 |
| relief's debts begin no sweep (a) | 611 | 4,344 | 3,732 |
| **both** (a) | 573 | 2,568 | 2,703 |
| no far debt begins a sweep | 1,688 | | |
| debts are paid at a 16th of the room, not a 96th | 1,116 | | |
| a window of 90%, not 55% | 694 | | |

(a) Early reads also go on until 2% of the cap is free, not 8%. A production's window leaves 6%, so on a site without requests they had been refused most of the time.

Site 12013 went from 22.7 days to 20.9 (0.5.0: 21.0), and `scattered` with 1,200 cartridges from 14.22 to 13.99 (13.81).
Site 12049 went from 15.0 to 14.0 (14.2), and back to 14.6 with later changes. Its production's own pins pass their limit there, and its tasks then open in the line's order.
The first guess was that far followers swept too readily. Forbidding that only turned sweeps into errands.
Letting early reads take 40% of the cap on a site with requests moved three sites by -2 to +1%, and was dropped.

## Two limits multiplied

In `beamlines`, the late beamlines ran a third of their slots while a quarter of the cap was free. Their room was the free room, less 3/16 of the cap for the quick checksum pass, *times* what they had earned beside a sick campaign.
The room is now the lesser of the two limits. Seed 201 went from 4.27 days to 4.03 (0.5.0: 4.26), and seed 7 on serpentine tape from 4.52 to 4.27 (4.17). In `crush`, for which the 3/16 exist, `reco` still ends on day 22.4.
In `dominoes`, `reco` went from day 33.5 to 38.5, with a target of 41.5. That figure has a cliff: on day 30 the urgent campaigns recover, and go first. At half the size, the old formula gave 42.9 and the new one 40.1.

## Short campaigns ended with the long one

A short campaign's sweep read the whole cartridge for the long campaign too. 0.5.0 read only the short campaign's files, and paid for that in locates.
A sweep now skips a stretch that only longer campaigns read, if the stretch takes over eight mounts' time. It does so only where sweeps are often cut anyway, since second mounts would cost Helix about 1%.

| Seed 201: the last end; the mean end | 0.5.0 | No skipping | **Stretches of 8 mounts** | Of 20 |
| --- | --- | --- | --- | --- |
| `trains` | 5.81; 4.11 | 5.17; 5.05 | 5.33; 4.57 | 5.28; 5.00 |
| `biobank` | 4.71; 2.73 | 4.53; 3.24 | 4.61; 2.75 | 4.57; 2.81 |

This is a trade: 10 to 15% of the mean end for 2 to 3% of the last. In `trains`, three runs are interleaved file by file, so 0.5.0's mean end costs a further 9% of the last end.

## Workers that come and go

`films` is a new bad week, whose main pool is away for six hours a day. The drives idled while the buffer was a quarter full, since a stalled campaign gets little room.
That limit suits a campaign that may never return. Once a production's workers have come back from an outage, it may now stock six hours of input, within half the cap.
`films` went from 4.11 days to 3.85 (0.5.0: 3.96). The first form applied only to workers that outpace all drives.
`nights` missed that by a little, had its debts dropped each day, and took 43.4 days against a target of 42.5. It takes 43.1 with a stock of two hours, and 42.1 with six.

## Shares

In `series`, the production took its 30% of the drives in the middle of a burst of requests, though it had had more than that over the day. Drives are now kept for a party only if its day's use is under its share.
The p99 wait went from 152 minutes to 125, and the end from 2.56 days to 2.58. `express.py` has 120 and 2.58.
In `flood`, the light groups' p99 wait is 44.6 minutes, against 44.4 for `express.py` and 410 for 0.5.0. The port's figure of "no gain" was the flood's own stretch, which is 430 to 450 under all three.

Five owners of one group, each light, took nine tenths of the drives from a group with an equal share. A group's needs of 1 to 3 hours now count together.

## A need counts its moves

For a campaign with one input a task, the moves and the time for each file are sampled on eight of its cartridges. Its gain was not measured alone in the product.
With it, small requests changed their order in one test's scene, so campaigns of up to 64 tasks are left out. Their cost is mostly mounts.

## A newcomer's pins could not be freed

When a linked production arrives, all of its files that are on disk become pins. On site 1167 they came to 78% of the cap, and stayed for four days.
Pins out of turn stop at about three quarters, and that limit also refused relief's tasks, which add one pin and free many. The fault was old, and the higher price of relief only moved this site into it.
Relief now passes that limit while pins take over half the cap. It never passes the guard. The pins were at 12% within a day, and the site went from 41.1 days to 37.7, with a bound of 35.6.
Three guesses came first and changed nothing: a lower price for a campaign with many pins, more room for relief, and sweeps from relief's debts while pins take half the cap.

## An urgent production filled the pool

In `urgent`, the skim reads only its own files, and two other campaigns run on each of those too. The likely cause of the idle drives is that this mix needs more slots than the pool has.
A production that is not quick now reads for another on the same pools once that one's backlog is at a quarter of its limit.
With 1,200 cartridges, the site ends on day 13.78 and the skim on day 3.7, against 13.90 and 2.8 before, and 13.72 and 3.7 in 0.5.0. At any backlog at all, the skim took 8 days.
At full size it took 69.2 days before, with a target of 68.3, and was not run again.

## Exceptions that were switched off, each alone

| Exception | Without it | |
| --- | --- | --- |
| A production's room is cut to the guard's least headroom | `scattered`: 5,140 mounts, against 4,327 | kept |
| A sweep's room is the least of its riders' | `scattered`: 4,594 mounts | kept |
| A drive that waits for room is fed before another cartridge is mounted | under 1.5% on five workloads, but 22 mounts against at most 16 in a scene with a small buffer | kept |

The other exceptions were not measured.

## What is still missed

| Miss | Cause |
| --- | --- |
| `scattered` at full size takes 76.7 days and 82,000 mounts. The target is 73, and 0.5.0 takes 71.8. | The archive has about 80,000 stray bursts, so nearly each gets an errand. By day 6, pins are at the limit for early reads, 40% of the cap, and 19% are `reco`'s own. Early reads then stop, whether the file is needed soon or late. Paying debts while an eighth of the window is still free changed nothing in six days. Next, try a limit for early reads alone, with a price that rises as it fills. |
| `seismic` has a pace of 1.25. | [No schedule is under 1.15](one-scheduler-room.md#which-waits-the-promise-forces). On seed 201 the drives idle for 0.71 day beside the broken chain, of which 0.61 is forced, and the pace's divisor is 4.11 days. Mounts take 0.51 day: 3% of the drives with no requests, and up to 21% in office hours. |
| `sky` has a pace of 1.23. | On seed 201, against a divisor of 3.71 days: reading took 3.47, with 0.21 of second reads for the late pass; locates 0.51; mounts 0.41; and the last tasks 0.2. While the stacking is slow, calibration reads every other field, which costs a 12 s locate for every second file of 42 s, on both passes. By that estimate 0.35 day of the locates is forced, and no schedule is much under 1.10. That is no proof. |
| `reco` ends on day 27.3 in `conditions`. The target is 27.0. | Its bound is 24.0, and the other campaign shares the drives for its three healthy days. Not traced further. |
| `interrupted` takes 16.2 days, against 15.0 in 0.5.0. The target is 16.5. | The drives idle for 14%. The model's entry blames the window of 55%. Not traced in the product. |
| On site 12010, healthy requests wait up to four days. In 0.5.0 they wait three. | A production of priority 5 holds 14.6 of their pool's 16 slots, and the site has no groups. |

## Results on seeds that were not tuned on

Each cell has 0.5.0, and then the steering. Seed 202 is from the port's report, and seed 401 is new. Each ran once, and the steering had no violation.
The runs predate one change: relief passes the limit on pins out of turn only while pins take over half the cap. The four rows marked (b) also lack the feeding of a waiting drive.

| Week | Pace | Mean end, days | p99 wait, minutes | Slowest urgent campaign, hours |
| --- | --- | --- | --- | --- |
| `trains` 202 | 1.28, 1.14 | 4.04, **4.59** | 51, 50 | 22.9, 2.8 |
| `weather` 202 | 1.26, 1.12 | 4.91, 4.55 | 1,594, 43 | 26.1, 2.4 |
| `sky` 202 | 1.47, **1.24** | 4.75, 4.41 | 54, 54 | 28.5, 1.6 |
| `biobank` 202 | 1.06, 1.01 | 2.74, 2.60 | 47, 48 | 7.0, 2.1 |
| `beamlines` 202 | 1.21, 1.13 | 3.68, 3.61 | 371, 63 | 4.2, 2.3 |
| `seismic` 202 | 1.32, **1.26** | 5.36, 5.16 | 964, 41 | 15.8, 2.1 |
| `films` 401 | 1.20, **1.18** | 2.73, 2.65 | 61, 61 | 1.8, 1.8 |
| `radio` 401 | 1.17, 1.13 | 3.66, 3.51 | 531, 51 | 20.4, 2.1 |
| *Seed 401, on serpentine tape and under mount rules* | | | | |
| `trains` (b) | 1.32, 1.29 | 4.14, **4.92** | 616, 122 | 20.5, 5.3 |
| `sky` (b) | 1.91, 1.38 | 5.77, 4.85 | 308, 119 | 36.0, 2.4 |
| `beamlines` (b) | 1.45, 1.42 | 4.42, 4.09 | 326, 117 | 11.2, 2.3 |
| `seismic` (b) | 1.44, 1.35 | 5.35, 5.53 | 1,173, 107 | 22.1, 3.0 |
| `films` | 1.26, 1.22 | 2.78, **3.16** | 463, 117 | 13.3, 2.8 |
| `weather` | 1.59, 1.28 | 6.17, 4.90 | 2,869, 128 | 81.4, 3.7 |
| `biobank` | 1.18, 1.04 | 3.14, 2.86 | 487, 240 | 36.9, 3.5 |
| `radio` | 1.28, 1.18 | 3.98, 3.72 | 624, 110 | 21.7, 2.6 |

Without mount rules, the p99 stretch is 1.3 to 1.6. In the four weeks whose calm week was run, the urgent campaign takes 0.9 to 1.2 times its calm time.
`sparse` with 300 cartridges and 112 wraps takes 0.41 day, which is under 10 hours. The 100 random sites were not all run: each takes over a minute of CPU.
