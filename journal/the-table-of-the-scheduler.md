# The scheduler against all its targets

Many of the steering's targets had never been run on it. This entry has each target, with its figure and the cause of each miss.
New runs are of commit `81d249f5`, in virtual time, under the referee, on seeds that no rule was tuned on. Each ran once, and none had a violation. On a bad week, 2% is noise.
The machine had a load of 200 on 32 cores, so about half of the planned runs were not made. No rule was changed.

## The targets

| Target | Figure | Seeds; commit, if not `81d249f5` | Verdict |
| --- | --- | --- | --- |
| Bad weeks: a pace of 1.15 | `sky` 1.28, 1.23; `seismic` 1.26, 1.28; `beamlines` 1.12, 1.21; `films` 1.15, 1.18; the others 1.03 to 1.15 | 811 and 812, and not three seeds | **missed** in 6 runs of 16 |
| The pace is never worse than 0.5.0's | Better in all eight | 202 and 401; [earlier code](steering-mounts.md#results-on-seeds-that-were-not-tuned-on) | met then; 0.5.0 did not run on 811 or 812 |
| Healthy requests: a p99 stretch of 2 | 1.2 to 1.6 | 811, 812 | met |
| An urgent campaign takes twice its calm time | 0.66 to 1.57 | 811, 812 | met |
| `series`, over `express.py`: the end 1.02; the p99 wait 1.1 | 1.00; 1.10 | 41; `5a3c4f27` | met then |
| `flood`, likewise | The p99 wait is 1.00. The end was not recorded | a tuning seed; [earlier code](steering-mounts.md#shares) | not run again |
| Corners: 1.05 times the better rival | 1.00, 1.02, 0.90; `newcomer` 1.19 | 811, and not three seeds | **missed** in one of four |
| 100 random sites: no wait over a day with `keep_for` | Three sites ran. Their longest healthy waits are 20.7, 12.8 and 2.8 hours | 13000 to 13002 | not shown: 3 of 100 |
| Without `keep_for`, only forced waits | Site 13002, of those three, has a wait of 204 hours. Its cause is unknown. The model had [18 sites with such a wait](one-scheduler-room.md#which-waits-the-promise-forces), and none is shown to be forced | the same; 12000 to 12099 in the model | probably **missed** |
| Helix in full: 67.5 days | 67.62. [Earlier code](tables-with-the-steering.md) took 67.42 on seed 7001 | 8101 | **missed**. Whether the seed or the code costs the 0.2 day is unknown |
| `late` 84.8; `slow` 68.7; `urgent` 68.3; `nights` 42.5 | 84.47; 68.35; 68.24; 42.07 | 8101 | met |
| `scattered`: 73 days | 77.37, with 86,409 mounts | 8101 | **missed** |
| `conditions`: `reco` ends on day 27.0 | 27.22 | 8101 | **missed** |
| The manual's 16 other workloads | All meet their targets | 9601; [earlier code](tables-with-the-steering.md) | not run again |
| At scale: a p99 `submit` of 0.1 s; `status` 0.5 s; failover 5 s | 0.20; 0.37; 9.2 | [earlier code](short-steps.md), which has the causes | **missed**; met; **missed** |
| Every healthy campaign has a forecast, with nine ends in ten in its range | 100 of 100; 95% | 5204 to 5223; [earlier code](forecast-from-shares.md#results) | met then |
| A bad week on a real cluster is within 5% of its simulation | [3.0% later](bad-week-on-a-cluster.md) | 5601 | met |
| `sparse` with 300 cartridges and 112 wraps: 11 hours | 10.2 to 10.4 | [earlier code](serpentine-rules.md) | met then |
| A visit is within 10% of the best order | Within 1% of a near-exact solver's | 101; [earlier code](serpentine-order.md) | met then |

## Bad weeks

`bench/scoreboard.py weeks --seeds 811 --policy carousel`, also `--with serpentine` and `--with serpentine rules`.
Each cell has the days, the pace, the p99 stretch, and the urgent campaign's time over its calm time.

| | Linear tape | Serpentine | And mount rules |
| --- | --- | --- | --- |
| `trains` | 5.04; 1.14; 1.3; 1.38 | 5.09; 1.15; 1.4; 0.90 | 5.28; 1.19; 6.2; 1.23 |
| `weather` | 4.98; 1.12; 1.4; 1.13 | 5.04; 1.15; 1.4; 0.93 | 5.36; 1.22; 6.2; 1.00 |
| `sky` | 4.68; **1.28**; 1.2; 1.57 | 4.76; 1.30; 1.2; 0.93 | 5.18; 1.42; 5.7; 1.20 |
| `biobank` | 4.58; 1.03; 1.4; 1.13 | 4.63; 1.04; 1.5; 1.04 | 4.61; 1.03; 8.1; 1.15 |
| `beamlines` | 4.77; 1.12; 1.4; 1.04 | 5.08; 1.20; 1.5; 1.00 | 5.28; 1.25; 6.2; 1.03 |
| `seismic` | 5.19; **1.26**; 1.3; 1.00 | 5.23; 1.29; 1.3; 0.90 | 5.53; 1.36; 6.2; 1.18 |
| `films` | 4.07; 1.15; 1.6; 0.66 | 4.11; 1.16; 1.8; 0.72 | 4.18; 1.18; 6.0; 0.85 |
| `radio` | 3.90; 1.15; 1.3; 1.00 | 3.95; 1.16; 1.3; 1.13 | 4.12; 1.22; 6.1; 1.15 |

The targets are for linear tape. Under mount rules, a request waits an hour for its mount, and the stretch's divisor leaves that hour out. The longest healthy wait is then 2.0 to 4.4 hours.

| Seed 812, linear tape | `trains` | `weather` | `sky` | `biobank` | `beamlines` | `seismic` | `films` | `radio` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Pace | 1.13 | 1.14 | **1.23** | 1.03 | **1.21** | **1.28** | **1.18** | 1.15 |
| p99 stretch | 1.3 | 1.3 | 1.2 | 1.4 | 1.2 | 1.3 | 1.4 | 1.2 |
| Urgent campaign, over its calm time | 1.23 | 1.17 | 1.00 | 1.19 | 1.09 | 0.88 | 1.06 | 1.06 |

## Crowds on serpentine tape, under mount rules

`bench/scoreboard.py crowds --seeds 811 --policy carousel --with serpentine rules`. No rival ran, and serpentine tape without the rules was not run again.

| | Days | Median wait, minutes | p99 | Largest | Mounts |
| --- | --- | --- | --- | --- | --- |
| `analysis` | 6.88 | 74 | 88 | 134 | 6,555 |
| `picks` | 5.16 | 71 | 167 | 220 | 8,195 |
| `flood`, beside the flood | 8.20 | 95 | 191 | 224 | 7,304 |

**`monday` and `series` have no result, because of a bug.** They were stopped after 26 CPU-minutes, on days 2.4 and 0.4. At that point `monday` took a second of CPU for each second of the site, so a real leader would have had no time to spare.
For each visit that is due and waits, `Drives._preempt_at_site` looks for a victim among all visits, most of which wait too. That search had 86% and 63% of the samples. It now looks only among the mounted visits, and a test counts its steps.
**That was not enough.** Run again, they were stopped after 25 CPU-minutes, on days 2.4 and 0.9, with 68% and 44% of the samples still in that function. It goes through every waiting visit at every step.
It should run only when a visit falls due, or when a mounted visit changes. `deluge` ended on day 7.07, with 6,369 mounts.

The p99 wait of `picks` was [95 minutes on seed 7](serpentine-rules.md#results), with earlier rules. The cause of the difference is unknown.

## Corners

| Seed 811 | The steering | 0.5.0 | `policy.py` |
| --- | --- | --- | --- |
| `bigslow`, days | 40.16 | 40.55 | 40.30 |
| `newcomer`, end of `reco` | **17.89** | 22.68 | 14.99 |
| `crush`, end of `reco` | 22.70 | 22.31 | 22.61 |
| `hugeflats`, days | 14.25 | 20.20 | 15.91 |

## The causes of the misses

| Miss | Cause | Is it forced? |
| --- | --- | --- |
| `scattered` | Errands for strays: [see below](#scattered). | No |
| `newcomer` | Twelve stalled campaigns hold 86% of the cap when `reco` comes on day 8. `reco` must earn its room by committing. It has 1% of the cap open for two days, and 5% on day 13, while 9 to 13% is free. The model ended on day 15.1, and the cause of that difference is unknown. | No |
| `conditions` | `calib` is the shorter campaign, so it takes 97 of the 98 sweeps of its three healthy days. `reco` then needs 24.2 days, against its bound of 24.0. | No. The order is right unless `calib` falls sick |
| `sky` | [Locates, mounts and second reads](steering-mounts.md#what-is-still-missed), traced on seed 201. | In part, by an estimate |
| `seismic` | [The drives idle beside the broken chain](steering-mounts.md#what-is-still-missed), and requests cost mounts. | Up to 1.15 |
| `beamlines` 812 | Cause unknown. On earlier seeds, [the last beamline was bound by its own slow pool](one-scheduler-port.md#results). | |
| `films` 812 | On seed 811 the drives idle for 0.5 day, and reads halve at each of four outages of the main pool. In an outage the drives could read a whole buffer, but a stock may take only half of the cap. | No. The other half is kept for requests |
| The requests' medians, which are 12% behind the rival's in `picks` and `monday`, and 35% in `series` | Cause unknown. | |

## Scattered

A tenth of this archive lies far from its neighbours, in about 80,000 bursts. An errand for one such stray costs about 220 s of a drive, so 73 days allow about 780 mounts a day.
A line for each day showed the pins, the early reads and the visits by kind. All of this section is from seed 1, without the referee.

1. **Early reads fill their limit on the second day.** Their price lets a file wait for up to 13 days. At the limit, a file that is needed tomorrow is refused too. Day 2 has 2,463 early reads, and day 3 has 4.
2. **The other campaigns make pins that have no price.** `skim` has one input a task, so its sweeps read its strays where they lie. Those files then wait for weeks for `reco`. So do the files of `calib`'s tasks that lie apart from `reco`'s.
   `reco`'s pins grow by 2.7% of the cap a day, and take the room of the early reads.
3. **From about day 10, those pins are at their limit.** Tasks then open in the line's order, and mostly by errands. The sweeps no longer reach the tasks for which files were read early, so those files stay.

| Change | Mounts on days 1 to 10 | On days 11 to 20 | `reco`'s pins on day 20 |
| --- | --- | --- | --- |
| none | 7,936 in eight days | not run; a whole run has 10,600 in ten days | 25% on day 8 |
| (a) The price of early reads rises as pins near 60% of the cap | 8,085 | 12,648 | 23%, the limit |
| (b) A campaign's pins may take 5/4 of the usable room, not a third | 9,677 | 11,436 | 48% |
| (a) and (b) | 8,242 | 9,753 | 46% |
| (a), and (c) a sweep leaves such strays to the end of its route, once pins pass the width by 3% of the cap | 7,952 | 11,060 | 23%, the limit |
| (a) and (b), with (c) from the start | 8,214 | 8,846 | 24% |

The guess of the last entry was (a) alone. It gains for ten days, and then loses more. So a trial of six days misleads here.
All three together still take 850 mounts a day, which would be about 74 days. They change two limits of every site with linked tasks, and there was no time to try other workloads.
So the scheduler stays as it is. The last row was written again as a patch, which [later went in with changes](joins.md). The figures are from a prototype of it. A whole run with the patch, on seed 8101 and under the referee, took 74.48 days and 63,690 mounts.

**A wrong guess** was that tasks had their homes on a stray's cartridge. For 2.0% of `reco`'s tasks, the home is far from the median input.
[Moving such homes](../bench/alternatives/moved_homes.patch) left 1.8%, and the pins grew as before. Those tasks probably do consist mostly of strays.

## The scheduler's stalls in the known issues

The verdicts rest on [the earlier analysis](room-beside-the-sick.md#the-stalls-that-are-left), and on the tests that are still expected to fail.

| Stall | Verdict |
| --- | --- |
| A paused, held or workerless campaign stops its sharers, and sick requests stop their owner's | [Forced](sick-requests-and-healthy-ones.md) |
| A lowered cap, or an absent node, stops the work | Forced |
| A healthy task does not fit beside what the sick hold | Forced once the files are on disk. That it happens more often than in 0.5.0 is **not forced** |
| Requests wait for a chain at the ceiling on pins | **Not forced** until their files pass the cap. `keep_for = "started"` ends the wait |
| Scattered requests halve the pace of several chains | **Not forced** |
| An urgent newcomer waits for a chain that shares its files | Forced in part |
| An urgent task that needs over half the buffer waits beside early reads | **Not forced** |
| A newcomer beside stalled campaigns earns its room slowly | **Not forced**: see `newcomer` above |
| A new leader waits 11 s for an empty node, and keeps a long chain waiting for a node that it has not heard | **Not shown to be forced** |
