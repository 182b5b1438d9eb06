# The scheduler's rules on serpentine tape, and under a site's mount rules

The rules for drives were found on linear tape, with a drive at call. This entry asks which of them change at a real site. [serpentine-order](serpentine-order.md) is about one visit.
All figures are from virtual time, and each is one run. On a bad week, a change of under 3% in days is noise. The experiments used the model, in `bench/model`, and seed 1. Commit 8732c64d has their switches.

`scoreboard.py --with serpentine` gives a workload's cartridges wraps of 170 s. `rules` adds CTA's: a mount needs 500 GB or a request that is an hour old, and other users take an idle drive for 15 to 45 minutes.

## What changes on serpentine tape

**Sweeps of unlinked tasks take the whole visit in the quickest order.** `sparse` with 300 cartridges goes from 0.851 days to 0.444. Windows by position lose much of that: 0.570 for 16 files, 0.509 for 32, and 0.479 for 64.

**Sweeps of linked tasks reorder only a window.** The first try laid out their leads in the quickest order too. A task's other inputs then became debts outside that path, and were fetched one by one.
Tasks are now opened by position, up to 64 files ahead, and those debts are read in the quickest order.

| days; of which moves in linked sweeps | by position | leads in the quickest order | a window of 16 | **of 64** |
| --- | --- | --- | --- | --- |
| `sky` | 4.81; 0.93 | 4.89 | 4.68; 0.68 | 4.73; 0.56 |
| `trains` | 4.94; 0.22 | 5.90 | 4.82; 0.18 | 4.79; 0.17 |

In the product, the window took locates from 24.6% of the drives' time to 17.7% on `sky`, and from 11.7% to 9.6% on `trains`. Both ended 2% sooner.

**A need counts each file's hop.** The mean end of `sparse` goes from 0.372 days to 0.351, since the dense campaign goes first. Four bad weeks move by 2% at most.
Counting hops in the fullest cartridge and in rule 12 takes the last end from 0.439 to 0.433. The product has neither change.

## What does not change

These are the days of six bad weeks, with one constant changed at a time.

| | trains | weather | sky | biobank | beamlines | seismic |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 4.81 | 5.09 | 4.73 | 4.19 | 4.89 | 5.17 |
| the price of a mount, times 1.5 | 4.81 | 5.13 | 4.82 | 4.17 | 4.82 | 5.16 |
| a visit waits twice as long to avoid a cut | 5.20 | 5.00 | 4.71 | 4.21 | 4.86 | 5.10 |
| early reads of strays and minor inputs, a quarter | 5.14 | 5.13 | 4.84 | 4.19 | 4.87 | 5.06 |
| those, four times | 4.75 | 4.91 | 4.73 | 4.19 | 4.89 | 5.10 |
| an interrupted sweep is ordered anew as a whole | 4.81 | 5.09 | 4.73 | 4.22 | 4.87 | 5.17 |

The guess was that cuts and mounts would need a higher price. They do not: a rewind takes 50 s in the mean on either tape, and the choice of a victim already asks the geometry.
More early reading is never worse here, but its gain is within the noise, so the constant stays.

## Mount rules

A request's visit waits an hour whatever the scheduler does, so the median wait goes from 25 minutes to 85. Three things matter beyond that.

- A sweep books 500 GB before its mount.
- Short visits are queued an hour ahead of the drives. `sparse` takes 0.607 days with no such queue, 0.541 if the queue is refilled only as visits come due, and 0.462 if it is also refilled at each mount.
- A request's visit is queued at once, and cuts a sweep only when it is due.

**Padding failed.** A request's visit can be filled to 500 GB with the start of a production's sweep of the same cartridge, which the site then mounts at once.
The median wait did not move (84 to 86 minutes on `weather`, 90 to 90 on `biobank`, 83 to 83 on `seismic`), and mounts rose by 2 to 20%. The likely cause is that a request waits for its last cartridge, and productions have use for only some cartridges.
