# Where the time goes

`bench/timing` prints these tables. Each row is one run, on a seed that nothing was tuned on.
Helix in full takes ten weeks, so its schedule is measured in the simulator. Its data path is measured on separate machines, at the full rate and for minutes.

## The first table, at `03aea364`

| | Helix in full, simulated | bad week `trains`, simulated | bad week `weather`, simulated | Helix's rate, on 220 machines |
| --- | --- | --- | --- | --- |
| size | 40 PB, 20 million files, 29 million tasks | 1.6 PB, 600 requests | 2.0 PB, 700 requests | 24 drives, 1,052 GB, 6,082 tasks |
| took | 67.51 days | 6.08 days | 5.84 days | 386 s |
| the limit | 66.74 | 4.79 | 4.37 | 155 |
| took / limit | **1.01** | **1.27** | **1.34** | **2.49** |
| drives had finished: half, 90%, last | 67.01, 67.24, 67.24 | 5.85, 5.89, 5.89 | 5.65, 5.71, 5.74 | 361, 372, 379 |
| storage nodes had received all | not modelled | | | 363, 375, 382 |
| workers had finished | last 67.51 | last 6.08 | last 5.84 | 370, 380, 386 |
| the long tail, from 90% of the drives to the end | 0.27 days | 0.19 days | 0.13 days | 14 s |
| drives: reading a file for the first time | 98.4% | 66.8% | 65.8% | 40.3% |
| reading it again | 0.5% | 6.1% | 0.8% | 0.2% |
| mounting, rewinding, unmounting | 0.9% | 12.2% | 13.4% | at least 1.5% |
| moving between files | 0.0% | 8.9% | 6.0% | with the next row |
| waiting, or out of service | 0.2% | 6.1% | 14.0% | 58.0% |
| slots: in attempts that won | 79.3% | 40.0% | 27.1% | 30.3%, of which 28.3 fetching and 1.4 storing |
| in attempts that lost | 2.0% | 1.3% | 0.6% | 9.1% |
| without a task | 18.8% | 58.7% | 72.3% | 60.5% |
| the buffer: mean; time over 90% | 8%; never | 38%; never | 58%; 24% | 95% full for about 100 s |
| a request: typical; slowest 1% | none | 25; 53 minutes | 26; **1,615** minutes | a task's fetch: 2.8; 21 s |
| the urgent campaign; its least | none | **22**; 2.1 hours | **30**; 1.5 hours | none |

**The limit.** For Helix it is the referee's bound: each file read once, and one mount for each cartridge. A bad week adds the drive time that its requests need on an empty site.
On the machines it is 1,052 GB over 24 drives of 292 MB/s, and a mount of 5 s. The network there had room: bare TCP brought 13.4 GB/s to the storage nodes and 16.6 to the workers, at the same time. The job needs 7 and 10.2.
Shares of time run up to the moment at which 90% of the drives had finished. The simulated seed is 7001.

The median machine of each kind, in that time:

| | our CPU | the network's tunnel and the meter | idle | disk busy | in, MB/s | out, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 3 coordinators, 2 cores | 17% | 11% | 69% | 4% | 0 | 0 |
| 64 tape servers, 2 cores | 2% | 8% | 87% | 0% | 0 | 40 |
| 80 storage nodes, 3 cores | 5% | 16% | 77% | 0% | 37 | 52 |
| 72 workers, 3 cores and 3 slots | 6% | 15% | 76% | 0% | 60 | 1 |

A storage node's link took 102 to 266 MB/s of bare TCP, and a worker's 128 to 327. The buffer and the scratch were in memory, since a machine's disk is slower than its link.
Files had 250 MB in the mean, outputs were 1% of them, and each task also read three calibrations of 100 MB. Both copies of all 6,082 outputs were read back, and were right.

### What it says

**No run has a long tail, and no machine was busy. They waited for one another.** So the work is in coordination, and not in the cost of a byte.
The last storage node and the last worker were ordinary ones: 3.0 and 4.7 s for an item, against medians of 3.0 and 4.1. They had got the last drive's last file.

- **Helix in a calm week is at its limit.** Nothing there is worth speeding up.
- **In a bad week a fifth of the drives' time goes to mounts and moves.** In `weather` the buffer also fills, the drives idle, and requests wait for a day.
- **On the machines, 231 s were lost in four ways:**

| from, s | GB/s staged | what the machines waited for |
| --- | --- | --- |
| 0 | 6.5 | The calibrations lay on a 25th cartridge, and got no drive. The buffer filled with files that no task could use |
| 95 | 0 | The buffer was full. The calibrations were read at 131 s |
| 133 | 0 | 72 workers fetched each calibration from its one node. The leader moved each calibration to other nodes, several times, and removed the source while attempts still named it. 1,817 attempts failed with `input not_found`. By 181 s, 56 tasks had committed |
| 210 | 1.0 to 4.5 | The drives came back slowly, and in waves. The cause was not found, since the tape service's log was lost (below) |

Even the first 95 s ran at 6.5 GB/s and not 7. The likely cause is that a drive waits when five of its files are on the way, and files are placed with no regard to a node's speed.

### With files of 2 GB

The first attempt had Helix's files of 2 GB, on shares of 9 GB. It made **2.7 GB/s**, with the buffer 8% full, and was stopped after 207 s.

- Gaps on the nodes could waste over a 16th of that buffer, so the leader put each copy on the fullest node. The median node received 1 MB/s, and the busiest 120.
- The leader keeps at most an eighth of the buffer on order. That was 2.5 files for each drive, and a file took 29 s to arrive.

Helix's buffer holds 200,000 such files, and would meet neither rule. A site with a small buffer and large files meets both.

## The second table, at `51e0e54b`, with the new scheduler

The question for separate machines was whether the job now holds 7 GB/s for five minutes, while the leader and a storage node are killed. **It holds 6.0 GB/s.**
Three changes came between the tables, and were not measured apart here: the new scheduler, mirrors of much-read files, and tasks that share a file on one worker. The machines were new ones, of the same sizes.

| Helix's rate, on 220 machines | first table | now |
| --- | --- | --- |
| size | 1,052 GB, 6,082 tasks | 2,314 GB, 13,363 tasks |
| faults | none | the leader at 155 s, and a storage node at 152 s |
| took; the limit | 386; 155 s | 442; 336 s |
| took / limit | **2.49** | **1.32** |
| bare TCP: to storage nodes; to workers | 13.4; 16.6 GB/s | 15.3; 19.1 GB/s |
| GB/s staged, in each 30 s | 4.6 6.5 6.4 2.8 0 0 0 1.0 3.3 4.5 1.0 4.0 1.0 | 4.1 6.3 6.1 6.1 6.1 5.9 5.8 5.9 5.8 6.0 6.0 6.2 5.7 1.2 0.1 |
| drives had finished: half, 90%, last | 361, 372, 379 | 389, 401, 435 |
| storage nodes had received all | 363, 375, 382 | 400, 427, 438 |
| workers had finished | 370, 380, 386 | 409, 431, 442 |
| drives: reading; mounting; waiting | 40; 2; 58% | 82; 1; 17% |
| slots: fetching; running and storing; in attempts that lost; without a task | 28; 2; 9; 61% | 66; 5; 2; 27% |
| median storage node: our CPU; the tunnel; stolen by the host; idle | 5; 16; 2; 77% | 9; 25; 10; 56% |
| median worker: the same | 6; 15; 2; 76% | 9; 23; 13; 55% |
| a file arrives: typical; slowest 1% | 2.8; 9.6 s | 2.6; 13.2 s |
| a task's fetch: typical; slowest 1% | 2.8; 21 s | 2.9; 26 s |
| failed attempts | 1,817 | 2 |
| reads for each file; mounts | 1.005; not known | 1.000; 25, one for each cartridge |
| bytes to workers, for each byte from tape | 1.45, computed | 1.2, from the median machines |

Both copies of all 13,363 outputs were read back, and were right. No disk was over 7% busy. The kills cost about 0.2 GB/s, which is within the spread.

**The tail is one drive.** It read the calibrations first, and began its own cartridge 29 s late. A cartridge cannot be split, so about 26 s of that tail are forced, and the limit leaves them out.

**What stands in the way of 7 GB/s** is the 17% for which drives wait. The buffer was 5% full, so they did not wait for room.
The simulated drive waits once five of its files are on the way, and each file is one TCP stream. A stream here carried 95 MB/s for the typical file, and 19 for the slowest 1%, on machines whose host took up to 61% of their CPU.
So a drive's streams together give about what the drive does, with nothing to spare. Pulling a file in ranges, or placing files by a node's speed, should cure that. Neither was tried.

**Files of 2 GB rose from 2.7 to 3.6 GB/s,** in a run that was stopped after 226 s, with its outputs unchecked. All nodes now had traffic. The leader still keeps at most a quarter of a campaign's room on order, which was 2.3 files for each drive.
A file took 7 s to read and 18 s to arrive, so a drive needs about 4. That buffer held only 90 s of the drives' output, and Helix's holds 16 hours. No rule was added for this case.

The two failed attempts found their input gone, at about 105 s, before any kill. The cause was not found.
After the failover, `status` showed each drive at half of its rate: it divides what the new leader has seen by the time since the mount.

## The third table

[Five changes for slow receivers](slow-receivers.md) came next. **The job now holds 6.93 GB/s of the 7.00 that 24 drives give, for five minutes, while the leader and a storage node are killed. With 26 drives it holds 7.49.**
The largest change was to the simulated drive, which now sends ten files at a time, as CTA's does.

The 204 machines were 48 tape servers, 80 storage nodes, 72 workers with 4 slots, 3 coordinators and a head, of the earlier sizes. Each column is one run. Bare TCP brought 12.7 GB/s to the storage nodes and 18.8 to the workers, just before the last column's run.

| files of 250 MB | 24 drives, before the last two changes | 24 drives | 26 drives |
| --- | --- | --- | --- |
| size | 2,578 GB, 15,090 tasks | the same | 2,820 GB, 16,360 tasks |
| the drives' rate, GB/s | 7.00 | 7.00 | 7.58 |
| staged from 60 to 360 s, GB/s | 6.45 | **6.93** | **7.49** |
| removed after the last commit in that time, GB/s | 6.48 | 6.95 | 7.56 |
| the worst 30 s of those, staged | 4.82 | 6.36 | 6.95 |
| the leader and a node were killed at | 172 s | 168 s | 172 s |
| took; the limit | 442; 373 s | 418; 373 s | 411; 377 s |
| drives: reading; mounting; waiting, moving or finished | 90; 1; 9% | 95; 1; 4% | 94; 1; 5% |
| slots: fetching; running and storing; in attempts that lost; without a task | 47; 3; 1; 49% | 47; 3; 0; 50% | 53; 3; 1; 43% |
| median storage node: our CPU; the tunnel; stolen; idle | 8; 26; 6; 58% | 8; 27; 7; 57% | 9; 29; 6; 53% |
| a file arrives: typical; slowest 1% | 2.9; 10.4 s | 2.8; 8.8 s | 3.0; 11.0 s |
| failed attempts; reads for each file | 0; 1.000 | 0; 1.000 | 1; 1.001 |
| outputs read back, and right | all | all | all |

The first column met [a stall of the leader's machine](slow-receivers.md#a-change-of-route-cost-170-gb). The later runs met none, so only a test shows that cure. We did not look into the one failed attempt.
What is left of the gap to 7.00 is about 20 GB, in the half minute after the kills.

**Files of 2 GB rose from 3.6 to 5.6 to 6.3 GB/s,** in a run of 176 s with no fault and unchecked outputs. A file took 15 s to arrive, and the buffer of 360 files was under 21% staged. The drives still stood for a tenth of the time, and we did not find out why.

### One machine

`bench/short_tasks.py --files 240 --file-mb 200 --cap 0.5` on a 32-core EPYC VM with TLS, in turns with `d2cb9270`. Every output's SHA-256 in the catalog was checked.

| GB/s | first round | second | third | target |
| --- | --- | --- | --- | --- |
| no calibrations | 5.20 | 5.16 | 5.12 | 6, missed |
| three calibrations of 100 MB | 4.47 | 4.96 | 4.99 | |
| so they take this many times as long | 1.16 | 1.04 | 1.03 | 1.15 |
| the same job before [shepherds made the copies](shared-inputs.md#shepherds-make-the-copies) | 3.88 | 3.76 | 3.98 | |

With no calibrations 29 of 32 cores are busy, at 5.5 CPU-seconds a GB. So [the processor is still the limit](memory-passes.md#the-roofline).

Files of 0.5 MB went at 1,020 to 1,296 a second with a command, and 1,198 to 1,893 with a function, with the new scheduler. The low figures are from overloaded hosts. **Both targets are still missed.**
In the middle of the best run, functions made 2,508 a second. A function costs 12 CPU-ms a file, which allows 32 cores 2,700. Two trials gained nothing: not binding a function to a core (1,326 to 1,740), and fetching twice as far ahead (1,079 to 1,803).

## Helix in full, with the new scheduler

This is the first table's scenario, with the steering as it was when [batches](sweeps-in-batches.md) came. The referee found no violation.

| Helix in full, simulated | first table | now |
| --- | --- | --- |
| took; the limit, days | 67.51; 66.74 | 67.42; 66.74 |
| took / limit | 1.01 | **1.01** |
| mounts, for 6,000 cartridges | | 6,505 |
| reads for each file | 1.005 | 1.0045 |
| slots in use | 81% | 81% |
| the buffer | 8% in the mean | 9% at its peak |
| the simulation's CPU time, minutes | 25 | 32, on a machine with more work than cores |
| the leader's longest step, after the start | | 0.2 s |

The drives read at 98.5% of their rate over the whole run, so the schedule has little left to gain.

## Helix as real productions are

`bench/real_helix.py` gives each task of `reco` its raw file, the calibration of its run, and one of 100 files of conditions. `calib` reads the calibrations too, and 5,000 requests come in ten weeks.
The simulator has no steps and no delivery. So `bench/real_catalog.py` runs the same productions on three real coordinators, with TLS, 1,000 played workers and 20,000 slots.
There, each output of `reco` is delivered, merged in tens and removed. A reduction sums the merged outputs, and a second one is submitted late. Three requests come a second, and the leader is killed once.
Unless a column says otherwise, these runs shared 32 cores with a load of 40 to 90. So their wall times say little about a quiet machine.

### The eight targets

*Before* is `81d249f5`. Each figure is one run unless it is a range. The linked entries have the commands, and say which late changes a figure predates.

| | before | now | target | what stands in the way |
| --- | --- | --- | --- | --- |
| `templates`, over its bound | 1.46 | 1.003 | 1.03 | |
| any site, over 0.5.0 | up to 1.5 | sites of joins: up to **1.06**. Corners: up to 0.99. 100 random sites: up to **1.48** | 1.02 | In `crosswise` the drives idle for 15% of the time, against 9%. In `farms`, 13% of the cap waits for a second campaign's task ([joins](joins.md#what-stands-in-the-way)). The worst random sites were not traced |
| `scattered`, days | 76.7; 77.4 on the seed of the next column | **72.7** | 70 | It takes 50,252 mounts. Even with 40% of the cap for early reads, an estimate gives 30,000 errands and 70.8 days ([joins](joins.md#what-stands-in-the-way)) |
| bad weeks: pace; p99 stretch | up to 1.64; up to 6 | up to **1.28**; up to **2.3**, on other seeds | 1.15; 2 | The divisor allows nothing for sickness. Without theirs, `sky` and `seismic` have 1.11 and 1.12. The 2.3 came from a production in its last hour, and fell to 1.3 with a rule that is now in force ([lanes](lanes-without-idle-room.md#what-stands-in-the-way-of-the-pace)) |
| 20 million tasks with shared files: from `submit` to the first commit, s | over 240 | **22 to 28**; as three task tables, **185** | 15 | Five steps of the core take 8 CPU-s in a row, after 5 to 7 s to resolve and store the list. No run was on a quiet machine ([first commit](first-commit.md#what-is-left)). Task tables took about 130 s to be recorded, which was not looked into |
| commits a second, with three inputs and a step | 3,509 to 4,121 | **6,313 to 8,312**; with delivery and a crowd, **4,123** | 20,000 | The target leaves 50 µs of one core for a commit. The leader takes about 95, with a flat profile, and one input alone costs 52 ([commits](commits-with-shared-inputs.md#what-stands-in-the-way)) |
| a failover with 200 million files and 10,000 campaigns, s | 9.2 | 4.2 to 5.0; if the request needs tape, **5.1 to 6.4** | 5 | The loop makes 2 s of passes over all campaigns before the first attempt ([first commit](first-commit.md#a-failover-beside-10000-campaigns)) |
| files of 2 GB on 24 drives, with two kills, GB/s | not run | [6.93](files-on-their-way.md#on-204-machines) | 6.9 | |

### The schedule

| simulated, seed 7201 | a tenth, at `3ad118a1` | a tenth, at `dc6aa4e6` | the whole archive in files of 40 GB, at `3ad118a1` |
| --- | --- | --- | --- |
| size | 4 PB, 2 million files, 2.9 million tasks, 500 requests | the same | 40 PB, 1 million files, 1.5 million tasks, 5,000 requests |
| took; the limit, days | 7.17; 6.67 | 7.23; 6.67 | 76.02; 66.74 |
| took / limit | **1.07** | **1.08** | **1.14** |
| drives had finished: half, 90%, last | 6.91, 6.92, 6.92 | 6.90, 6.91, 6.91 | 75.98, 75.99, 75.99 |
| tasks of `reco` had committed: the same | 3.49, 6.26, 7.17 | 3.48, 6.25, 7.23 | 38.17, 68.59, 76.02 |
| drives: reading; reading again; mounting; moving; waiting | 95.6; 0.2; 3.0; 1.0; 0.1% | 95.7; 0.3; 3.1; 0.9; 0.1% | 87.0; 3.3; 6.2; 3.0; 0.5% |
| mounts, for each cartridge | 4.3 | 4.3 | 9.8 |
| slots: in attempts that won; that lost; without a task | 77; 2; 21% | 77; 2; 21% | 71; 2; 28% |
| the buffer: mean; peak | 12; 24% | 11; 21% | 56; 74% |
| a request: typical; slowest 1% | 11.6; 20.2 minutes | 11.8; 20.2 minutes | 22.6 minutes; **41 days** |
| the simulation's CPU-minutes | 24 | 19 | 32 |

The referee found no violation. Its limit leaves out the requests' own drive time. No column has the [later rules for pins](joins.md).

- **In the tenth, half of the loss is the tail:** 0.25 to 0.32 days after the last read, in which the last tasks run and are retried. That does not grow with the archive.
- **In the whole archive, the drives are busy, and an eighth of their time is not first reads.** Each run is striped over eight cartridges, so most tasks need a calibration from another tape.
- **913 of its 5,000 requests waited for over a day,** all but one from the third week on. It looks like [the known ceiling on stakes](bugs/stakes-fill-the-buffer.md), but was not traced. These requests are 20 times as large as with files of 2 GB.
- At `af45daa4` the third column was run to day 31. `reco` had 407,493 commits, against 407,182, so it had gained nothing.

**The run with 20 million files did not end.** It took 100 CPU-seconds for each simulated day, even with a tick of 40 s, and was stopped on day 6.
`reco` then had 1.61 million commits, of the 1.80 that the drives allow. The buffer had risen to 42%, and there were 350 mounts a day.
With the tick of a few seconds that short requests bring, `Mirroring._review` took 48% of the tenth's simulation at `3ad118a1`. It judges every mirror at each look. It is under 3% of a real leader's work, so it was left.

### The catalog

| | 20 million files, at `35bca84f` | the same, at `af45daa4` with the fix below | 120,000 files, at `25d2ede2`, on a quiet machine |
| --- | --- | --- | --- |
| `inventory add`, s | 45 | 47 | 0.9 |
| from `submit`: until it was answered; the first commit of `reco`, s | 196; 268 | 168; 185 | 3.7; 5.2 |
| commits before the run was stopped | about 800,000 | 826,271 | 176,493 |
| commits a second | about 2,000 until the kill | 1,674 | 4,123 |
| tasks of `reco` had committed: half, 90%, last, s | | | 29, 45, 52 |
| outputs were delivered: the same | | | 29, 45, 52 |
| the last task of `merge`; of `total`; of the late reduction, s | | | 53; 55; 56 |
| a commit's wait: typical; slowest 1%, s | | 1.5; 6.2 | 0.7; 1.9 |
| a request, until its last commit: the same | | 31; 175 | 3.9; 12 |
| after the leader was killed: no commit at all; none of `reco`, s | not known; **110** | 3.3; **26** | 1.5; 1.5 |
| slots ran tasks | | 6% | 18% |
| the leader's loop: steering; dispatch and commits; delivery; steps | | 9; 6; 3; 4% | 17; 19; 14; 9% |
| all its other work; waiting, also for a core | | 25; 54% | 30; 10% |
| its CPU time for each commit, µs | | 393 | 247 |
| its longest turn, CPU-s | 0.6 | 0.7 | under 0.5 |
| its peak memory, GB | 14.9 | 11.0 | 0.6 |

**The leader is the limit, and no one part of it.** At 20,000 commits a second, the third column's productions would take 9 s, and they took 57. The step, the reductions and delivery kept up, so there is no tail but their last rounds.
Helix itself needs only five commits a second. The 247 µs include the start, the failover and the requests.

In the last two columns, every check held. Each acknowledged commit was in its manifest, each task got its own files, and no file or output went before its last reader. No output was read twice by a step, and `audit` found nothing.
That every output is read, delivered and removed can only be checked once a run has ended. That held with 40,000 files. Delivery and deletion of millions were not reached: at most 495,000 outputs were delivered, and 657,000 removed.

The first column found that [a long plan split a `submit`](bugs/long-plan-splits-a-submit.md). Its outputs were not checked.

### Random sites

These are days over those of 0.5.0, from `bench/compare.py SEED --no-deadlines`, on seeds from 6100 up. The last row's seeds include the two that its cures were made for.

| | sites | geometric mean | median | over 1.02 | the worst |
| --- | --- | --- | --- | --- | --- |
| `3ad118a1` | 28 | 1.042 | 1.00 | 9 | 1.41 on 6117, 1.31 on 6118, 1.21 on 6104 |
| `25d2ede2` | 24, and one that did not end | 1.104 | 1.00 | 8 | **5.58** on 6108, 1.44 on 6118, 1.40 on 6117 |
| with the rules for pins, and two cures | 100 | 1.021 | 1.00 | 25 | 1.48 on 6136, 1.47 on 6118, 1.40 on 6151, 1.35 on 6117 |

The second row found that [a wide order outlasted its block](bugs/wide-order-outlasts-its-block.md), and that [a slow production got no room](bugs/slow-production-gets-no-room-beside-pins.md). No test had shown either, so run these sites after any change of the steering.
Sites 6117 and 6118 both have long tasks, and pools that come and go.

### What went wrong in measuring

- The first played drives left a cartridge before a busy leader could order more. The first column of the catalog's table has those.
- The played nodes answered `audit` in the wrong layout, which showed only while files were staged. That cost the checks of one large run, and six runs on a quiet machine.
- Five of the next six quiet runs were cut off by a time limit that was too short. So the quiet column is one run, the quickest, and has no *before*.
- The judge first called 10,000 files and outputs removed too soon. Their readers had committed as the played workers were stopped, so no verdict was on record. Such a task is now judged by its start.

## The questions that needed separate machines

One machine cannot carry 7 GB/s through three hops, and has no slow node, slow link or long tail.

1. What does a link carry for each core? On 14 machines a storage node took in 0.11 to 0.19 GB/s while it sent about 0.4, with 2 cores or with 4. So many small machines are the cheapest way to 7 GB/s.
2. Does the whole job hold 7 GB/s, with three overlapping campaigns and shared calibrations, and under faults? The three tables answer that.

## Mistakes

The machines were released before we saw that the head's record had been too large to copy. That lost the tape service's log, and the samples of `status` but for one in 15.
So the drives' rows come from the storage nodes' logs: a read is taken to end when its file begins to arrive, and the run to begin 5 s before the first read.

The report first counted a read's whole span as reading, and gave 95% where the rate showed 82. That span includes the time for which the drive was held.
