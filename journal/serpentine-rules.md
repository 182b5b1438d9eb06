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

## Mount rules in the product

The first port of the rules closed a short visit as soon as it was ordered. Such a visit never cut a sweep, so it waited for a sweep to end. Nobody could follow it on its cartridge either, so a much-wanted cartridge served one campaign an hour.
These variants were tried on seed 7, so `trains`, `weather` and `beamlines` below are no fresh test. Each cell has the days, and the p99 wait of all requests in minutes.

| | `weather` | `trains` |
| --- | --- | --- |
| a request is queued at once, and cuts a sweep when it is due | 7.71; 1,635 | 5.21; 205 |
| and a visit that is not yet due counts as holding no drive | 8.97; 2,250 | 5.12; 209 |
| and two more sweeps stand queued, which was dropped | 8.59; 1,470 | 5.37; 192 |
| **the second row, and the visit stays open for others to follow** | 5.86; 140 | 4.89; 119 |

The cuts cost mounts, so five weeks end 1 to 22% later than with the first port, in which requests waited for many hours. `beamlines` and `seismic` end later than in 0.5.0 and the model. [A later entry](steering-under-mount-rules.md) has the cause and the cure.

## Results

Seed 7. Each cell has the productions' last end in days; the median and p99 wait of healthy requests in minutes; and the slowest urgent campaign's hours.
The referee found no violation, except at (a), where 0.5.0 did not let 93 requests in on time. *The steering* is the product's port of the model.

On serpentine tape (`scoreboard.py --with serpentine`), with the steering of commit c18bf0f5:

| | 0.5.0 | the model | the steering |
| --- | --- | --- | --- |
| `trains` | 5.53; 24, 49; 17.4 | 4.56; 23, 47; 1.4 | 4.62; 24, 56; 1.5 |
| `weather` | 5.58; 25, 1,284; 32.0 | 4.95; 25, 45; 2.8 | 5.09; 26, 46; 2.7 |
| `sky` | 6.25; 26, 59; 23.9 | 4.62; 25, 54; 2.3 | 4.62; 25, 57; 2.4 |
| `biobank` | 4.63; 28, 57; 6.0 (a) | 4.08; 25, 49; 3.5 | 4.22; 26, 49; 3.9 |
| `beamlines` | 4.17; 26, 84; 4.1 | 4.57; 25, 68; 3.3 | 4.62; 26, 61; 3.3 |
| `seismic` | 5.52; 23, 965; 14.4 | 5.03; 22, 38; 2.0 | 5.22; 22, 49; 5.3 |
| `analysis` | 7.30; 13, 23 | 6.89; 12, 22 | 7.04; 13, 23 |
| `picks` | 5.67; 10, 36 | 5.43; 10, 36 | 5.48; 11, 36 |

On serpentine tape and under mount rules (`--with serpentine rules`). The first port is c18bf0f5, and the last column 3642b1c9, which also has other changes to the rules for room:

| | 0.5.0 | the model | the first port | the steering |
| --- | --- | --- | --- | --- |
| `trains` | 5.34; 104, 252; 21.6 | 5.09; 89, 319; 3.0 | 4.46; 109, 612; 7.3 | 4.82; 84, 137; 2.4 |
| `weather` | 7.92; 221, 3,731; 120.8 | 5.42; 84, 220; 6.3 | 8.96; 506, 2,044; 100.9 | 5.76; 87, 145; 5.7 |
| `sky` | 6.68; 101, 321; 38.9 | 5.46; 87, 154; 4.6 | 5.43; 101, 1,457; 2.2 | 5.49; 87, 154; 4.5 |
| `biobank` | 4.58; 161, 758; 11.7 (a) | 4.58; 100, 431; 11.4 | 4.48; 157, 793; 14.6 | 4.70; 89, 225; 10.6 |
| `beamlines` | 4.72; 97, 547; 24.3 | 4.99; 84, 124; 6.8 | 4.82; 94, 563; 22.3 | 5.88; 87, 133; 5.9 |
| `seismic` | 5.79; 102, 414; 44.6 | 5.43; 82, 154; 4.3 | 5.61; 102, 384; 7.2 | 6.07; 84, 208; 4.1 |
| `analysis` | 7.05; 173, 679 | 6.96; 72, 89 | 6.62; 136, 591 | not run |
| `picks` | 5.43; 354, 1,143 | 5.31; 70, 145 | timed out | 5.19; 70, 95 |

A run timed out after 900 s on a crowded machine. The simulated site does not reorder in these runs, since 0.5.0 cannot be told to.
`deluge`, `flood` and `monday` were run only for 0.5.0 on serpentine tape, where they took 6.75, 6.80 and 4.77 days. `series` timed out there.
