# One scheduler: the rules for drives

The scheduler's model, in `bench/model/scheduler`, has rules for room and rules for drives. This entry is about the drives: whose turn it is, which cartridge is mounted, and what is read there.
All figures are from virtual time, and each is one run. Unless a table says otherwise, the seed is 1, which was used for tuning.
The public, hard and corner workloads have 100,000 files, and the public ones 1,200 cartridges. `pairs.py` has 60,000 files.
A *small* crowd is the workload of that name with a fifth to a quarter of its files and requests.

On a bad week, a change of under 2% is noise: the last straggler alone moves the end by that much.
The rules for room changed while these figures were taken, so compare figures only within a row.

## The problem

The first model of one scheduler (last commit 365d6462) matched 0.5.0 in the mean, and lost badly in places.

| Workload | 0.5.0 or the rival | First model | Cause |
| --- | --- | --- | --- |
| `bigslow`, days | 40.5 | 54.2 | The slow campaign got no drive until its due time, so nobody knew that it was slow. |
| `hugeflats`, days | 20.7, and 15.3 for policy.py | 36.7 | Each stray exposure booked two far calibrations. The refusal of those pins ended the visit. |
| `joined`, mounts | 1,505 | 6,611 | The buffer was always full, so 2,900 visits ended for lack of room. |
| `scattered`, days and mounts | 13.8 and 3,835 | 15.4 and 17,229 | The same, and each stray began a new front. |
| `trains`, mounts with and without the crowd | | 2,882 and 625 | Nearly every request's visit cut a sweep short. |
| `series`, p99 wait in minutes | 120 for express.py | 213 | A request went to the back of the queue after each cartridge. Busy groups yielded to the production at once. |
| `flood`, the production's end | 6.22 for express.py | 7.33 | The flood rode on the production's visits, and kept 4% of the drives as its grace. |

The causes for `bigslow`, `hugeflats` and `flood` come from reading the rules beside the trace. Two measurements found the others. One split the drives' time into reading, mounts, idling and the tail after the last read.
The other counted visits by how they began and why they ended.

## What each rule gains by itself

| Rule | Workload | With | Without |
| --- | --- | --- | --- |
| A follower sweeps on for any campaign, and not only for the one that called it | `joined`, days and mounts | 13.65 and 2,248 | 14.00 and 4,947 |
| Only debts near the route's head begin a sweep | `scattered` | 13.88 and 4,544 | 14.90 and 13,144 |
| Debts are paid at a 96th of the room, and not a 32nd | `scattered` | 13.87 and 4,364 | 14.23 and 7,437 |
| A sweep's room is the least of its riders' | `scattered` | 14.23 and 7,437 | 14.59 and 9,768 |
| Early reads, priced against a mount | `scattered` | 13.88 and 4,544 | 14.07 and 6,619 |
| A sparse cartridge does not lead | `pairthin` | 27.44 and 4,024 | 27.59 and 4,964 |
| A stray task takes its neighbours' leads | `hugeflats`, days | 14.24 | 40.24 |
| Long inputs are ordered a round ahead | `hugeflats` | 14.24 | 16.54 |
| A sweep without room keeps its cartridge | site 7006; `weather` | 33.67; 5.23 | 36.61; 5.29 |
| A sweep needs room for a long run | `weather` | 5.23 | 5.29 |
| So does a quick production's sweep (not alone: a rule for room changed too) | `dominoes`, mounts and `reco`'s end | 2,598 and 31.9 | 8,446 and 41.1 |
| A new line starts at the pins | site 7006 | 34.45 | 35.46 |
| The cheapest sweep is cut | `trains`; small `series` | 4.73; 2.57 | 4.79; 2.60 |
| A request waits for an errand that ends soon | `trains`, days and mounts | 4.73 and 1,935 | 4.80 and 2,036 |
| A drive sweeps on after a request | small `series`, days and mounts | 2.57 and 9,419 | 2.61 and 9,737 |
| The last cartridges are levelled | small `monday`; small `deluge`; `helix` | 4.37; 1.66; 13.54 | 4.47; 1.70; 13.59 |
| A quick campaign is due after 16 times its need | small `series`, median wait on three seeds | 13, 9 and 15 minutes | 21, 14 and 23 with once its need; the p99 is the same |
| A critical campaign that lacks input cuts a sweep | `bigslow` | 40.1 | 46.8 when a bug kept it from cutting |
| The most critical campaign goes first | `beamlines`, seeds 1 and 2 | 4.24 and 5.09 | 4.37 and 5.27 |
| Critical at 60% of the drives' time, and not 80% | `beamlines`, seeds 1 and 2 | 4.51 and 5.04 | 4.76 and 5.31; with 80%, campaigns end 3% sooner in the mean |
| Only the declared need outranks (not alone) | `helix`, days and mounts | 13.59 and 1,215 | 13.74 and 2,158 |

The rule that a campaign with no run time is due in two hours was not switched off by itself. It came with the rewrite, which took `bigslow` from 54.2 days to 41.6.

## Options that were deleted

| Option | Result |
| --- | --- |
| A campaign that another's pins stop lends its drive to that campaign (last commit 69b8badf) | Nothing on `weather`, and 1% on site 7006. With the cuts of critical campaigns it made 23,000 empty mounts on site 7005. |
| A follower starts at the cartridge's start when there is room | Under 0.5% on three workloads. |
| A second threshold for debts at leads | Under 0.5% on the same three. |
| A long file that no open task needs is read last | 0.1% on `hugeflats`. |
| A campaign that is left out still opens tasks on files that are read anyway | The same schedule on `urgent`. |
| Sweeping on for linked tasks after a request | 2.6% slower over nine workloads. Each such sweep is a new front, and calls three more drives. |
| A request waits four times the waste of a cut, and not half | 0.8% faster over three bad weeks, for a p99 stretch of 1.5 in place of 1.2. The crowds' median wait has no room for it. |
| Discounting the drives' time by the crowd's part of it, when judging who is critical | 0.2% on small `series`. |
| A horizon for early reads that shrinks as pins grow | It fills any budget with far strays. The price of a mount needs no budget. |

## Shares took three designs

1. *Within the share first, with an hour's grace.* This was the first model's. The busiest light group passed its share in every burst, and then waited behind the production: a p99 of 358 minutes on small `series`, against 219 with no shares.
   It also protected nothing, since 50 groups with an hour's grace each may take all drives.
2. *Light groups first, until a heavy group is three hours behind.* The group in arrears then took all drives for ten minutes, and lost them again. A production with a share of a half took 68 hours, where its share gives 40.
   No benchmark showed this. A test with 20 steady groups did.
3. *A group in arrears keeps its share of the drives until the arrears have halved.* That production takes 41 hours, and light groups are never stopped altogether.

## Wrong guesses

- We took the mounts of `joined` for a bad order of cartridges, and meant to use 0.5.0's order by ties. The order by the line was good enough. The loss came from followers that paid a debt and left.
- More room does not help a site with strays. With 90% of the cap in place of 50%, `scattered` went from 14.1 days to 14.9. A full buffer is a stable state: each mount opens a few tasks at a new place, and those fill it again. Debts must be paid well before the buffer is full.
- Early reads made `pairthin` slower, 29.1 days against 28.7. The rule for freeing pins opened the tasks of those files, and each such task needed an errand. With only old pins freed, and a fix to the leads, it took 27.4.
- A stray exposure of `hugeflats` had its two calibrations as its leads, since they lay on one cartridge and outvoted it. A much-read input now never leads.
- A critical campaign first left the others' files out of its sweeps. In `sky` the fields are interleaved, so each file cost two locates. It now takes more drives instead.
- A campaign with a backlog was judged sated once, and then stood last for weeks: site 7004 took 46.7 days, not 37.9. Such a campaign is now judged again every ten minutes.
- Cuts for critical campaigns cost `series` 3,000 mounts, although drives fall free there every few seconds. A campaign now cuts only after ten minutes without a new turn.
- Two campaigns could take one cartridge from each other for ever, at one instant, because each hand-over changed their groups' standing. A turn now reads one file before it can be cut or taken over.

## Results on fresh seeds

These are of the model at 155a5718, on seeds that were not used for tuning. The referee found no violation in any of them.
The plan was three seeds for each workload. CPU time allowed that only for the corners and for crowd2.py. The public and hard workloads have two seeds, and crowd.py has one.

```sh
python bench/corners.py crush site --seed 101 --files 100000
python bench/model/one.py site trace
python bench/referee.py site trace
```

**Corners**, on seeds 101, 102 and 103. The target is 1.05 times the better rival, and the worst ratio is 1.02.

| Workload | Model | 0.5.0 | policy.py |
| --- | --- | --- | --- |
| `bigslow`, days | 40.11, 40.09, 40.11 | 40.50, 40.45, 40.47 | 40.20, 40.23, 40.22 |
| `newcomer`, end of `reco` | 15.09, 15.14, 14.95 | 21.65, 21.37, 21.64 | 15.07, 14.81, 15.17 |
| `crush`, end of `reco` | 22.36, 22.12, 22.33 | 22.22, 22.25, 22.26 | 22.68, 22.72, 22.62 |
| `hugeflats`, days | 14.27, 14.28, 14.50 | 18.43, 18.23, 20.12 | 15.46, 15.36, 15.21 |

**Crowds**, with express.py in brackets. The targets are 1.02 for the end and 1.1 for the p99 wait, and all rows meet them.
The waits of `flood` and `deluge` are those of the groups beside the flood.
An earlier version ran crowd2.py on seeds 101 to 103 and missed the end by 1%. Some rules changed after that, so this table has new seeds.

| Workload | Seed | End, days | Median wait, minutes | p99 wait |
| --- | --- | --- | --- | --- |
| `flood` | 104 | 7.42 (7.35) | 18.4 (18.0) | 49.7 (49.5) |
| | 105 | 7.32 (7.26) | 19.1 (18.5) | 49.3 (54.8) |
| | 106 | 7.53 (7.41) | 18.5 (18.3) | 48.0 (51.9) |
| `series` | 104 | 2.60 (2.61) | 7.7 (6.5) | 130 (127) |
| | 105 | 2.55 (2.56) | 8.4 (6.6) | 120 (122) |
| | 106 | 2.57 (2.58) | 8.5 (6.7) | 137 (132) |
| `analysis` | 101 | 6.64 (6.60) | 11.9 (11.6) | 21.4 (21.8) |
| `deluge` | 101 | 6.54 (6.45) | 11.7 (11.8) | 20.3 (20.9) |
| `picks` | 101 | 5.16 (5.09) | 9.9 (9.4) | 26.2 (27.5) |
| `monday` | 101 | 4.37 (4.37) | 43.4 (43.3) | 189 (182) |

In the last four, `calib` ends on day 2.08, 1.94, 2.15 and 2.06, which is under half of the rival's time.

**Public and hard workloads**, with 0.5.0 in brackets.

| Workload | Figure | Seed 101 | Seed 102 |
| --- | --- | --- | --- |
| `helix` | days | 13.61 (13.71) | 13.71 (13.74) |
| `urgent` | days | 13.76 (13.76) | 13.80 (13.73) |
| `urgent` | end of `skim` | 2.96 (3.85) | 3.18 (3.82) |
| `tight` | days | 13.61 (13.71) | 13.72 (13.74) |
| `late` | days | 16.92 (16.77) | 16.85 (16.78) |
| `late` | end of `reco` | 14.54 (13.48) | 14.83 (13.52) |
| `joined` | days | 13.48 (13.52) | 13.46 (13.54) |
| `scattered` | days | 13.86 (13.82) | 13.88 (13.90) |
| `sparse` | days | 0.82 (0.82) | 0.90 (0.91) |
| `busy` | days | 20.00 (19.73) | 19.70 (19.71) |
| `stalled` | days | 13.56 (13.52) | 13.52 (13.55) |
| `slow` | days | 13.72 (13.72) | 13.72 (13.72) |
| `hold` | days | 15.11 (15.07) | 15.52 (15.49) |
| `hold` | end of `survey` | 7.65 (7.62) | 7.19 (7.32) |
| `aside` | days | 15.43 (15.43) | 15.44 (15.41) |
| `aside` | end of `reco` | 13.89 (13.52) | 13.91 (13.56) |
| `trickle` | days | 40.19 (40.29) | 40.20 (40.23) |
| `outranked` | days | 40.06 (40.33) | 40.07 (40.38) |
| `outranked` | end of `reco` | 29.35 (29.51) | 29.71 (29.87) |
| `dominoes` | end of `reco` | 32.07 (30.04) | 32.60 (30.01) |
| `overlap` | end of `reco` | 16.24 (16.18) | 16.20 (16.18) |
| `conditions` | end of `reco` | 27.22 (26.46) | 27.15 (26.33) |
| `nights` | days | 41.08 (41.18) | 41.16 (41.04) |
| `interrupted` | days | 14.34 (13.89) | 14.31 (13.82) |
| `latepass` | days | 26.13 (26.10) | 26.13 (26.17) |
| `latepass` | end of `reco` | 16.93 (16.49) | 17.05 (16.47) |
| `latecomers` | mean end | 15.42 (15.44) | 15.42 (15.43) |
| `survey` | days | 40.18 (40.19) | 40.17 (40.34) |

Helix at its usual size of a million files takes 67.26 and 67.32 days on seeds 101 and 102, against a target of 67.5. The other workloads were not run at that size.
On seed 101, `joined` takes 1,322 mounts (1,413), and `scattered` 4,166 (4,086).
The two joins of `pairs.py` ran only on seed 1: `paireven` takes 40.49 days (40.87), and `pairthin` 27.36 (27.52).

## What is missed

| Miss | Cause |
| --- | --- |
| `interrupted` takes 3 to 4% longer than under 0.5.0. | On a site with requests, a production may have only 55% of the room open. With 24 drives that is too little, and the drives idle for 2.6% of the time. Before that limit it took 13.84 days against 13.81. |
| `reco` ends 7 to 9% later in `dominoes`. | Sick, urgent campaigns keep their priority, and take whatever drive time their room allows. The mounts are no longer the cause. What the rest costs was not measured. |
| `reco` ends 8 to 10% later in `late`, and 3 to 4% later in `latepass` and `aside`. The site's end is within 1%. | Not traced. The likely cause is that the shorter campaign gets its second reads before the older one has ended. |
| `reco` ends 3% later in `conditions`, on day 27.2. The target in docs/reference/performance.md is 27.0. | Not traced. The first model had the same figure. |
| `busy` takes 1.4% longer on one seed of two. | Not traced. |
| The median wait of `series` is 18 to 27% above the rival's. | Not traced. It is not the wait for an errand: without that wait, small `series` has the same median. |
| A crowd still costs more than its own drive time. | In `trains`, about 600 of 880 visits for requests cut a sweep short, and each cut is one more mount. Most requests come alone, so there is no errand to wait for. Sweeping on after them is slower for linked tasks. |

Deadlines have a test, and were compared on only five random sites, with an earlier version. It met 10 of 11, and 0.5.0 met 9.
