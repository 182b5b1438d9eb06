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
