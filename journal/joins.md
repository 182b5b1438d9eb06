# Tasks that join files from different tapes

On `templates`, 0.5.0 took 26.9 days and 5,766 mounts. The steering took 35.5 days and 34,287 mounts, with the buffer half empty.
`bench/joins.py` has five kinds of such sites, with parameters. All figures are from virtual time, and each is one run.
Unless a row says otherwise, a site has 50,000 files and seed 1, which was used for tuning. *Before* is commit 3ad118a1.

**The limit** is the referee's bound: each file read once, and one mount for each cartridge, or else the pool's time.
Two measurements found the causes. One prints each day's pins, early reads, open tasks and refusals, with the mounts by what booked their debts.
The other splits the bytes times seconds of a trace into waiting for inputs, waiting for a slot, running, and waiting for a second campaign.

## Results

Each cell has days and mounts. No run had a violation. These runs predate the last change, which offers the new order only where it is a third narrower. It still is on every mesh that was checked.

| 200,000 files, on the fresh seed 41 | Bound | 0.5.0 | Now | Over 0.5.0 |
| --- | --- | --- | --- | --- |
| `templates` | 24.26 | 26.87; 5,768 | 24.34; 768 | 0.91 |
| `mesh` | 35.72 | 37.67; 7,003 | 36.00; 1,604 | 0.96 |
| `farms` | 23.64 | 24.49; 5,349 | 24.48; 4,075 | 1.00 |
| `crosswise` | 12.04 | 17.53; 3,098 | 17.37; 2,266 | 0.99 |

`scattered` in full, on seed 8101, takes 72.73 days and 50,252 mounts. It took 79.2 days before, and 77.4 at 81d249f5.
Those five ran with the simulator's mirrors switched off, to save time. Their limit for an order that fits was still 3/4 of the cap, and not 5/8.

| Over 0.5.0, seed 1 | Before | Now |
| --- | --- | --- |
| `templates` of 20, 75 and 90% of the cap | 0.99, 0.98, 1.08 | 0.99, 0.88, 0.93 |
| `mesh` with sides of 20, 30 and 60 | 1.00, over 1.6, over 1.6 | 0.98, 0.97, 0.94 |
| the four of `pairs` | 0.97 to 1.00 | 0.97 to 1.00 |
| `farms` with 4, 12, 20 and 40 inputs | 1.00, 1.01, not run, 1.43 | 0.99, 1.00, **1.04**, 0.99 |
| `crosswise` with 25, 50, 100 and 200 blocks | 1.00, 1.02, 1.01, 0.99 | 1.02, **1.05**, **1.06**, 0.99 |
| `conditions`, `survey`, `interrupted`, `latepass`, `nights`; `joined` and `urgent` with 1,200 cartridges | | 0.98 to 1.01 |
| the corners | | 0.65 to 0.99 |

**Costs.** `joined` takes 13.69 days and 2,026 mounts, against 13.62 and 1,551 without these changes. In `latepass`, `reco` ends on day 18.4, against 17.4, and the site ends as before.
`scattered` with 1,200 cartridges takes 14.30 days, against 14.23 before and 13.81 in 0.5.0. `seismic` on seed 811 takes 5.18 days, against 5.17.
The random sites, the crowds, the other bad weeks and Helix in full were not run again.

## The line's order is not the tape's

The line is the most frugal order. On `templates` it takes one template at a time, needs 3% of the cap, and mounts a cartridge for each task. The order of the cartridges needs 60%.
The limit on pins was the line's width plus a third of the usable room. So on day 2.5 the sweeps met that limit, and from then on 600 errands a day followed the line.

A sweep may now keep what its own order needs, up to half the cap, plus that third. Alone, that took `templates` from 26.53 days and 7,362 mounts to 24.38 and 878.

If the templates do not fit at once, a sweep passes by the tasks whose template it may not pin. A later pass reads those. With templates of 90% of the cap, that took 13.16 days and 2,537 mounts to 12.81 and 1,404.

| What failed | Result |
| --- | --- |
| Passing by any task that the limit on pins refuses | Each hole keeps its neighbours' files on disk. A wide mesh took 28.9 days, not 18.3, and `hugeflats` 23.8, not 13.6. Only files with four or more readers now count towards it. |
| Counting the files on disk in what the order needs | The limit then rose with the pins that it should have stopped. Beside a stalled campaign, 71% of the buffer filled, where a test allows 62%. |
| Early reads up to 50 or 60% of the cap on every site | A campaign in random order took 2 to 9% longer than its tests allow. The limit is now 40%, plus half of what the order needs if that fits. |

## A mesh was swept outwards from its middle

The order by ties starts anywhere, and takes the cartridge that is most tied to those read. That suits a chain. On a grid it grows a blob, and the whole rim stays on disk.
The new order ranks the cartridges by their distance from two ends, and then moves each to the mean of its neighbours, 100 times.

| Part of the cap that the order needs | By ties | The narrowest before | By distance | Smoothed 10 times | 100 times |
| --- | --- | --- | --- | --- | --- |
| `mesh` | 1.65 | 0.58 | 0.54 | 0.32 | 0.29 |
| side 20 | 0.80 | 0.28 | 0.29 | 0.17 | 0.17 |
| side 30, stripe 2 | 1.31 | 0.73 | 0.65 | 0.47 | 0.42 |
| side 60, stripe 1 | 2.18 | 0.78 | 0.52 | 0.40 | 0.38 |

It is one more of the fixed orders, so the line and the sweep agree, and every old order is still found. It is made only if the others need over an eighth of the cap, and offered only if it needs under two thirds of the order by ties.
Without that last condition, seed 20061 of the trials of sick sites ended in a wait that a failover freed. That wait was not traced, so another order may still reach it.
An eigenvector would do the same job. It was not tried, since every leader must find the same order, and solvers differ between machines.

Before, the chain's lane also kept the line's whole width beside the sweep's pins. Three of these meshes then read on one drive of eight. [The lanes](lanes.md) were mended separately.

## Wide tasks on small pools

In `farms`, one campaign's small tasks took each bit of room that came free, and left pins for the other's wide tasks. The rule against that asked whether the other had no room at all. It now asks whether it has room for one task.
Early reads took 30% of the cap while a third of the drives stood idle, and each new plan reordered the cartridges under them. A mount is now worth less while drives idle, and the last order stays unless another keeps less on disk.

| Days, after the changes above | 40 inputs, 12 hours | 20 inputs, 8 hours |
| --- | --- | --- |
| 0.5.0 | 35.05 | 25.96 |
| only room for one task | 38.44 | 29.41 |
| only the last order | over 56 | 29.44 |
| only the price | over 56 | 28.00 |
| all three | 34.53 | 27.62 |
| and [half-read tasks first](../bench/alternatives/half_read_first.patch), which came too late to test | 34.41 | 27.11 |

**A wrong guess** was that the door's 16th of the cap explains the rest. Without a door, the second site took 28.16 days.

## Strays

`scattered` at full size needs about 1,250 stray files a day. These trials are of its first 8 to 22 days, and count the drives that read, of 24. For 70 days that must be 22.7.

| Trial | Drives that read | What happened |
| --- | --- | --- |
| The changes above, and a price of early reads that falls as pins grow | 20.4 on days 4 to 8 | `skim` read its strays where they lie. Those waited for `reco`, and grew by 2.5% of the cap a day. Early reads had stopped by day 4. |
| And a sweep leaves such strays | 21.1, then 20.1 on days 8 to 12 | Pins grew by 1% a day. But debts lay on 600 cartridges, the buffer was full, and sweeps broke off. |
| And relief opens far tasks by how long their pins would wait | 19.2 | Relief's tasks made more errands and fronts than they saved. Dropped. |
| Instead, debts are due a quarter or half of the window sooner | 21.3 to 21.5 | Open tasks still held 35 to 40% of the cap. Dropped. |
| **Instead, a drive stays on errands for each 48 cartridges with debts**, and early reads may take 60% | 22.3 on days 6 to 16; 21.3 on days 16 to 22 | No sweep lacked room until day 15. |
| For each 24 | 21.3 | Fronts then led the sweeps, and not the route. The cause is unknown. |

Paying debts sooner did little, since a debt can only be paid when a drive falls free. The likely cause is that the drives fall into step: all end their errands together, and then all sweep for six hours.

## What stands in the way

| Miss | What stands in the way |
| --- | --- |
| `scattered` in 70 days | It takes 72.73 days and 50,252 mounts. A cartridge has 13 strays that are needed over 70 days. If 40% of the cap held early reads and no others, each errand would bring 2.7. That is 30,000 errands and about 70.8 days, by an estimate. `calib`'s tasks that lie apart from `reco`'s also pin a further 1% of the cap a day, which early reads then lack. |
| `crosswise`, up to 1.06 | The drives idle for 15% of the time, against 9% in 0.5.0, which mounts 60% more. The likely cause is that the wide tasks each need 24 cartridges, so a whole buffer of them becomes ready at once, and no room is free until the first ends. Runs with small changes of the rules span 17.2 to 18.6 days. |
| `farms` with 20 inputs, 1.04 | Running tasks hold 58% of the cap. Another 13% waits for the second campaign's task to open, against 0.2% in 0.5.0, which opened linked tasks together. |
| `bench/real_helix.py` with a million files | Not mended. In its first 0.7 day, 400 of 790 mounts were errands for leads on far cartridges, and 245 were for requests. |

No quick test guards the drives that stay on errands, or the last order's standing. `bench/schedule.py scattered` and `bench/joins.py` show those.

## What the full run of the tests found

The tests of forecasts and of `why` had not been run with these changes. Switching the new rules off one at a time found the cause of each failure. The figures above predate both cures.

| Test | Cause | Cure |
| --- | --- | --- |
| An urgent campaign behind half-read tasks ends in its range | It could make no pins while the older campaign lacked room for one task, and ended 11% later than without that rule | That rule holds back no campaign of a higher priority |
| A chain holds up no task through one that has committed | Beside a stalled sharer, the pins that the sweeps' order needs were never freed. They filled 82% of the buffer, where 62% is allowed | Sweeps get no such pins while a production with one input a task is stalled |
| `why` on site 4105 names no useless remedy | The lower price of early reads moved a campaign's last round to the moment of the look. `why` then advised more slots, which gained nothing | It allows for the slowest of the running attempts, and not only for their mean |

The second cure is partly fitted to the tests. Its cost is that any such stalled production, even one that shares nothing, brings the old limit on pins back.

| What failed | Result |
| --- | --- |
| No such pins while a sharer is in the line's way | The buffer filled as before |
| None while any production that shares files is stalled, linked or not | In `test_allotments.py`, an urgent request waited 10 days, where 1.5 are allowed |
| Fewer, by twice the stuck backlogs | One of the tests in the table above still failed |
| A price that does not fall with the pins | Site 4105's first answer was right, but two tests of forecasts failed |
| Taking the new rules for pins out again | Site 4105 then failed on day 5.6, with a gain just under the 5% that it asks for |

Site 4105's test passes or fails by the moments at which it looks, so it can turn at any change of the rules.
