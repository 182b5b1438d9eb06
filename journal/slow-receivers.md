# Slow receivers hold the drives up

**Problem.** On 220 machines the drives waited for 17% of the time, with the buffer 5% full: [the second table](where-the-time-goes.md#the-second-table-at-51e0e54b-with-the-new-scheduler). With files of 2 GB they waited for half of it.

**The question for separate machines.** Do the changes below each gain on a few machines, some with capped links? And does the whole job then hold 7 GB/s for five minutes, while a storage node and the leader are killed?
One machine has neither slow links nor the cores for 7 GB/s through three hops. [The third table](where-the-time-goes.md#the-third-table) answers the second question.

## The changes

| change | why |
| --- | --- |
| A simulated drive sends ten files at a time, not four | **This changes the model of the hardware, and not the scheduler.** Four was a guess. A CTA tape server has ten disk threads by default (`taped NbDiskThreads`), and 25 GB of memory for them |
| The simulated library serves generated files in ranges | Nodes already fetched stored files of 384 MiB or more in up to four ranges. Only the benchmark's files had one stream |
| A slow node gets copies in proportion to its speed (`core/buffer/pacing.py`) | With equal shares, a node that is slower than its share fills every drive's window in the end |
| A visit keeps on order four times what its drive reads while a file travels | A file stays on order until its node has it, and the limit on orders ignored that |
| A node whose link ends keeps its reads for 2 s | [Found on 204 machines](#a-change-of-route-cost-170-gb) |

A node's speed is its bytes over the time in which some large file was arriving. That hardly depends on how many files it gets. In the records of the second table it ranged from 44 to 153 MB/s, and the slowest nodes were receiving for 94% of the time.
We did not steer by the length of a node's queue. Copies are placed when they are ordered, which at Helix is hours before they arrive, and a rule with that delay would swing.

## What each gains

`bench/timing` with two drives, four tape servers, six or seven storage nodes and six workers, on VMs of 2 or 3 cores. Each cell is one run of 75 to 115 s of tape, and gives the share of the time for which each drive read.
The runs were cut short, and their outputs were not checked. The machines' speeds changed between runs.

| files of 250 MB, one node capped at 40 MB/s | buffer of 54 GB | the last file arrived | buffer of 30 GB |
| --- | --- | --- | --- |
| before | 64, 62% | 142 s | 89, 81% |
| pacing alone | 84, 68% | | |
| ten files alone | 100, 97% | 120 s | 100, 100% |
| both | 99, 99% | 102 s | 100, 100% |

| files of 2 GB | buffer of 63 GB | buffer of 35 GB | a file arrives |
| --- | --- | --- | --- |
| before | 77, 87% | | 20 s |
| ranges | 100, 100% | 68, 83% | 10 s |
| and reads in transit, within half of the window | 87, 93% | 90, 85% | 10 s |
| the same within two thirds, and ordered again at once | | 83, 81% | 11 s |

**The window and the ranges gave nearly all of the gain.** The other two rules gain little here.

- We had expected equal shares. But the leader already chooses the emptier of two nodes, and a slow node's files linger, so the capped node got 15 files against 50 with no pacing.
  That works only while the lingering files are a large part of what a node has. At Helix a node has some 2,000 files on order, and at most 260 can linger. Pacing is kept for that case, which is computed and was not run.
- The rule for reads in transit gained about a tenth in the smaller buffer, which holds only 17 files. In the larger buffer its run was worse, with one file stuck for over 55 s. We did not find out why.

## A change of route cost 170 GB

In the first run on 204 machines, the leader's machine stood still for about 3 s. A third of the storage nodes moved their links to a follower, and moved them home 5 s later.
Each time the old link ended, and the leader took back all the reads of that node at once. So the drives skipped about a third of their next 30 files, with a seek of up to 3 s for each gap.
The next leader swept each cartridge from its start, and went back for those files. With the kills, that cost about 170 GB, or 24 s of all drives.

A node now keeps its reads for 2 s (`tests/core/buffer/test_pacing.py`). A dead node's reads are taken back that much later, which wastes at most 2 s of each drive that reads for it just then.
