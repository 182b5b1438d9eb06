# A sweep goes back for the files that a lost node missed

**Problem.** When a storage node is lost, its queued reads are taken back, and the sweep has by then passed their places. Those few files went to the end of the campaign's route.
Each of their cartridges was mounted again, though it had stayed in its drive long after the fault.

| option | verdict |
| --- | --- |
| give the queued reads to another node, in their place in the queue | It saves the locate too, but needs a new order in every back end. It cannot help the files that were staged already. Not built |
| go back at once | The drive winds back and forth, and again when the node's staged files are given up. Not built |
| **go back when the sweep reaches the end** | Chosen. The drive must rewind then anyway, and a sweep that began in the middle already knows how to wrap |

When a node loses or misses files, `Steering._account` tells every sweep in a drive to wrap. A sweep with nothing behind it ends as before.

## In the simulator

`python -m bench.lost_node 101 120`: 12 cartridges, 4 drives, mounts of 30 s, and one node of six killed when 20 to 80% has been read. Each figure is the mean excess over the same seed with no fault. Seeds 1 to 10 were used first, and nothing was tuned.

| inputs a task | what sets the pace | more mounts, before → after | more seconds | the worst seed's seconds |
| --- | --- | --- | --- | --- |
| 1 | tape | 2.9 → **0.9** | 58 → **31** | 96 → 74 |
| 1 | slots, with a full buffer | 3.5 → 3.5 | 0 → 0 | 0 |
| 3 | tape | 1.4 → 1.4 | 35 → 35 | 76 |
| 3 | slots | 2.4 → 2.4 | 0 → 0 | 0 |

Tasks with several inputs gain nothing, since their lost inputs were already debts that a drive pays before it leaves.
With a full buffer nothing changes either, and no time is lost. A sweep wraps only if it has room. Files on cartridges that have left their drives need a mount in any case.

## On real processes

`bench/uneven.py --gb 0.6 --median-mb 2 --sigma 0.3 --cartridge 160MB --drives 4 --time-scale 100 --tape-mb-s 8 --fault kill-node`, with and without the change at the same time, on a loaded machine. There are four cartridges.

| seeds 1, 2, 3 | mounts before | after | seconds before | after |
| --- | --- | --- | --- | --- |
| `--campaigns 1` | 6, 4, 7 | **4, 4, 4** | 82.1, 80.5, 82.8 | 80.9, 81.0, 81.0 |
| three overlapping campaigns | 4, 4, 4 | 4, 4, 4 | 81.1, 80.5, 81.1 | 81.1, 80.5, 82.0 |

The first two scenes that were tried, the second row and one with `--time-scale 10`, showed no gain. The likely reason is that a drive is passed on to another campaign, whose sweep wraps and carries the missed files along.
So the change matters where one long campaign has its cartridges to itself.
