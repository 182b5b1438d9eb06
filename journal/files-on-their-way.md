# Large files on their way to the nodes

**Problem.** With Helix's files of 2 GB, 24 drives on 204 machines gave [5.6 to 6.3 of their 7.0 GB/s](where-the-time-goes.md#the-third-table), with no fault and the buffer under 21% staged.

**The question for separate machines.** Does the job hold 6.9 GB/s for five minutes with such files, while the leader and a storage node are killed?
One machine showed the causes at a hundredth of the size. It cannot show what the real rate does to machines whose links share their cores, in both directions.

## The rig on one machine

`python -m bench.timing local` runs the real programs with sizes and rates divided by 100: 12 drives, and 40 storage nodes in network namespaces, whose links take 96 to 224 MB/s at full scale.
It gave 80% where the machines had given 80 to 90, and it showed the first two causes below before any machine was rented.

Our first rig limited all traffic into each node, and the job nearly stopped. Probes have 16 and 128 KB whatever the files' size, and so filled the links. Only the tape server's bytes are limited now.

## The causes

We had guessed that slow receivers held the drives, as with files of 250 MB. **No drive was ever held. Each that stood had no order.**

| cause | how it showed | cure |
| --- | --- | --- |
| The leader packed the nodes while the buffer was half empty | Calibrations make tasks linked, and then gaps count at their worst: 3 GB on each node, a third of this buffer. So runs of files went down one link. A file took 30 to 40 s, and up to 109, in place of 16 | If files take time to arrive, packing waits until the gaps that fit any file hold under an eighth of the buffer |
| The leader could not tell a file that travels from one that is unread | Each drive had 10 GB on order, of which anything from none to all was on its way | Tape reports each file of 8 MiB or more as it sets out. A drive keeps 20 s of reads beside those. The estimate from the median journey is gone |
| A new leader gave up visits | Its first step has no room, if the buffer is over half full. Four of 24 drives were sent away from their cartridges, and each lost 33 s | A visit whose files travel is kept while it has reads. Those files no longer count as unread when the leader times it |
| [A lane kept half the buffer idle](lanes-without-idle-room.md), from a minute after the failover | The drives fell to 75%, and skipped files | Mended there |
| [Nodes refused files for which they had room](bugs/arriving-copy-counted-twice.md) | 11 of 1,400 files were read twice. Only the machines showed it, whose disks were little larger than their shares | The written part of an arriving copy counts once |

## What each gains

Each row is one run on the rig, on one seed, from 60 to 165 s, with no fault.

| | the drives read | a file arrives, s |
| --- | --- | --- |
| before | 80% | 34 |
| no packing | 98% | 17 |
| no packing, and the old estimate with no limit: 16 GB on order for each drive | 91% | 19 |
| the reports alone, with packing as before | 99% | 31 |
| **the reports, and late packing** | **100%** | 18 |
| the same with 30 s of reads | 95% | 19 |

**More on order is worse.** The guard counts gaps at their worst too, so it grants no read once under a third of this buffer is free. The drives then skip files, or stand: at 30 s they fell to 38% for a while.
With 20 s the machines kept 36% free, so the margin is thin. That limit belongs to shares that hold only three of the largest files. Helix's nodes hold thousands.

With the leader and a node killed, two other seeds gave 3.46 and 3.47 GB/s of the rig's 3.50 for five minutes. The first row's run gave 2.57, though its cartridges were shorter.

| not built | why |
| --- | --- |
| Estimate by the clock what a drive has read | It needs no message, but a timer for each visit, and the old estimate as its limit |
| Never pack | A file that is nearly as large as a share would wait for a gap |
| Larger shares on the machines | That avoids the rules and mends nothing |

The simulator's files arrive at once, so it sends no such report and none of its decisions has changed. The gateway reports a file when it asks a node to fetch it. That was not timed.

## On 204 machines

**The job holds 6.93 GB/s for five minutes, with the leader and a storage node killed.** The machines were as many and as large as in [the third table](where-the-time-goes.md#the-third-table).
`timing found --seconds 400 --share-gb 9` made each run's files, on a new seed. Buffers and scratch were in memory, which had been written once before. Bare TCP brought 13.8 GB/s to the storage nodes and 20.8 to the workers.

| one run each | the reports, late packing | with the visits kept, and the lanes | with the disks' room |
| --- | --- | --- | --- |
| size | 2,781 GB, 2,023 tasks | 2,811 GB, 2,022 tasks | 2,772 GB, 2,008 tasks |
| GB/s from 60 to 360 s: staged; removed after the last commit | 6.28; 6.41 | 6.84; 6.84 | **6.93; 6.91** |
| the drives read files that arrived, in that time | 88.8% | 98.5% | 99.9% |
| took; the limit, s | 535; 402 | 541; 407 | 480; 401 |
| drives had finished: half, 90%, last | 456, 486, 489 | 418, 440, 449 | 401, 426, 443 |
| storage nodes had received all | 460, 491, 514 | 420, 451, 494 | 412, 433, 453 |
| workers had finished | 488, 516, 535 | 447, 480, 541 | 435, 457, 480 |
| mounts; reads for each file | 30; 1.004 | 25; 1.009 | 25; 1.001 |
| slots: fetching; running and storing; without a task | 26; 1; 72% | 28; 1; 70% | 31; 1; 68% |
| median storage node: our CPU; the tunnel; idle | 8; 25; 64% | 8; 27; 61% | 9; 28; 59% |
| a file arrives: typical; slowest 1%, s | 14; 37 | 14; 36 | 14; 38 |
| a task's fetch: the same | 16; 52 | 16; 57 | 17; 60 |
| failed attempts | 2 | 7 | 2 |
| outputs read back, and right | all | all | all |

The kills came between 171 and 174 s. The limit is the bytes over 24 drives, and one mount.
The last run's kill cost one read. In the second it cost about four, or 0.05 GB/s, so another run could end just under 6.9. Files in transit at the ends of the span move the figure by about as much.

The rest of the whole run's 79 s are its ends. One drive began 29 s late for the calibrations, cartridges differ in length, and the last file needed 37 s to arrive and be read.
Nine of the eleven failed attempts found a worker's scratch of 10 GB full, and two met the killed node. A worker with a full scratch also logs that its cache has lost a calibration, and fetches that again. We did not look into it.

## What the checks cost on one machine

Since `81d249f5`, nodes check a large output's SHA-256, and each task's copy of a shared input is summed. **The whole job shows no loss that is larger than its noise, so nothing was changed.**

`bench/short_tasks.py` ran in turns on a 32-core EPYC VM, with `--files 30 --times 6 --file-mb 200 --cap 0.4`, and with `--files 2000 --times 5`. Every output's sum was compared.

| | `81d249f5` | `3ad118a1` |
| --- | --- | --- |
| 200 MB, GB/s | 1.42, 3.71, 3.97 | 4.76, 4.34, 4.37 |
| with three calibrations | 1.51, 3.70, 3.77 | 3.11, 4.00, 4.06 |
| 0.5 MB with a command, a second | 1,126, 993, 900 | 762, 480, 1,211 |
| 0.5 MB with a function | none, 1,255, 1,209 | 1,084, 1,262, 1,403 |

The host was overloaded in all but the last run, and the first run was cut off by its time limit. So these figures show no gain either, and leave a loss with small commands open. By themselves, the checks cost this:

| check | CPU-s a GB | of the job's CPU | what could be won |
| --- | --- | --- | --- |
| SHA-256 on two nodes, read back from the cache | 0.70 each | 3% | Hashing as the bytes arrive costs 0.56, which saves 0.7% of the job. It needs OpenSSL's own functions in the native loop. Not built |
| Adler-32 of each task's calibrations | 0.15 | 5% of the calibrated job | Nothing: summing a mapping cost 0.25, and a failing disk would then kill the worker |

The shares are computed, for a job of 6 CPU-s a GB. Neither the reading of delivered files before a delete nor the flushes of a real disk are in this job, and they were not timed.
