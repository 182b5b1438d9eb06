# How many commits one leader can make

The aim was 20,000 a second with a p99 wait under 250 ms, from 1,000 connections and 200,000 slots
(`bench/coordinators.py`). Current figures are in docs/reference/performance.md, and the work on a full-size
archive is in [full-size.md](full-size.md). Each figure below is one run. "Busy" is a 32-core VM at a
load of 30 to 120, and "quiet" a like one with nothing else on it.

## Staying the leader

The first run (busy, 21,000 offered) made 10,551 a second, with 12 elections in two minutes. One turn
of the loop took seconds, the lease lapsed, and each successor met a larger flood.

Bounding what a step takes in stopped the elections, but gave 8,328. An append needs many turns of
the loop, and each turn now held a step: there were 100 appends in 170 s. Hence `TURNS_PER_STEP`.

## Frames

| change (quiet, 21,000 offered) | commits a second |
| --- | --- |
| workers pace their reports (80 ms), and attempts share a frame with verdicts | 13,002, with 42% of the leader in transport |
| followers relay workers' links | 15,302 |
| collect only young garbage | 15,253; the longest gap fell from 1,005 to 452 ms |
| `PYTHONMALLOC=malloc` with huge pages, beside the last | 13,489 |

Sharing frames was dropped after the relays came: a test showed that it left slots idle while the
log stalled.

## Memory, not instructions

The profile was now flat, with no function over 8%. The plan was to log commits as columns and judge
them with NumPy. But `perf` showed 13% still in the garbage collector, and the hottest lines were
plain look-ups: an attempt's objects lie untouched for ten seconds, and are cold at every use.

| side by side (busy, 26,000 offered) | commits a CPU-second |
| --- | --- |
| before | 18,400 |
| collect only after 2 million more objects; encode and free each commit while it is warm | 20,300 |
| and collapse Python's own arenas into huge pages (`coordinator/memory.py`) | 27,500 |

So the earlier test of huge pages had misled: it changed the allocator too. On the quiet VM, at
21,000 offered, the three changes took 17,355 to 22,043. Columns were never built. They would have
needed a second path for the simulator's batches of one, for a guessed 4%.

## A wrong guess: leave the backlog as bytes

A backlog of decoded messages goes cold, so the leader was made to stop reading from relays while it
was behind. Side by side at 40,000 offered, it gave 24,470 against 24,026, which is noise, and the
p99 rose from 5.5 to 15.7 s, probably since one relay was starved. It was removed. Two changes from
the same trial stayed, with no gain of their own shown: a pause after a large append, and relays that
gather for 5 ms instead of 2.

## Bursts

A thread that sampled the loop whenever it was late found what made the tail:

- When a campaign came back under its budget, admission filled the orders of all 24 drives in one
  step. That stalled the loop for 0.2 s, and the arrivals took a second more. A step now orders 256
  reads. All 12 scheduling workloads kept their figures, at 100,000 files.
- The look for stragglers grew with the backlog, since a result that waits looks late: from 50 to
  260 ms. It now stops at the 4,096 oldest attempts.

After these, no gap at 20,500 a second was longer than 161 ms. But the leader is then 90 to 100% busy,
and whenever the VM slows by a tenth a backlog builds that takes many seconds to drain. Two longer
runs, of 45 and 35 s, had p99s of 837 and 1,952 ms.

## Counting messages

The next idea was for followers to add the names of tasks and files, and to merge workers' reports.
Before building either, we wrapped the leader's methods in timers and counted what crossed its
sockets. Saturated (busy, Debian's Python), a commit took 35 µs: 22 in the core, 3 for names, and
most of the rest for frames that the relays had been thought to have removed.

| a second, saturated | before | after | change |
| --- | --- | --- | --- |
| `Staged` from 12 storage nodes | 4,000 | 600 | a node that keeps sending gathers its news for 20 ms (`NewsPace`) |
| frames out | 1,000 | 340 | the 64 workers that stayed with the leader, 6% of all, now go to relays too |
| µs a commit for names and routing | 2.9 | 2.1 | names are looked up once a step |
| µs a commit in all | 35 | 28 | the last with TLS, the first without |

A fixed delay at the storage nodes would have been simpler, but it would slow every rehearsal with a
small buffer. A quiet node still sends at once.

For names, µs a look-up among 10 million, by the size of the batch:

| | 1 | 10 | 50 | 400 |
| --- | --- | --- | --- | --- |
| one at a time, from Arrow's buffers | 4.3 (cold) | 1.1 | 0.60 | 0.59 |
| NumPy gathers the offsets | 3.7 | 0.45 | 0.28 | 0.24 |
| Arrow's `take`, which runs | 10.6 | 0.87 | 0.24 | 0.11 |

`take` loses when the leader is idle and wins when it matters. So names never moved to the followers,
where they would have needed a way to wait for a follower whose catalog is behind.

## A report costs as much as its results

On the quiet VM, which was slower that day, these changes saturated at 24,334 a second with TLS, and
20,500 offered still filled the core. Saturation flatters: at 40,000 offered a report carries about
four results, and at 20,500 under three, and about a third of the profile was work for each report.

A longer gap between reports would trade the p99 for capacity. But each report also drew an `Assign`,
to refill a queue of waiting attempts that was still nearly full. A worker is now topped up when half
of them are used. At 12,000 commits and 5,080 reports a second, `Assign`s fell from 5,090 to 925, and
the leader's µs a commit from 38-49 to 39-45 (busy, so within the noise). Relays write that many
fewer frames. Workers with under 24 slots are served as before.

The count of the buffer by campaign, for `status` and the charts, held the loop for 0.1 to 0.2 s with
800,000 files staged. Near saturation such a stall takes seconds to drain, so it now runs on a thread.

The pause after an append also ends 40 ms from its start, since a slow append is pause enough. On the
busy VM, whose p99 at 20,500 a second then ranged from 227 to 349 ms, no gain could be shown.

## TLS

A handshake costs 2 ms on each side here, and the first runs with TLS were far worse than that
explains: 8,464 a second in one, and in another a tenth of the leader went to writing small frames.
1,000 workers that start together take 8 to 27 s to connect, and our reading is that many timed out
at their relay, fell back to the leader, and were never moved again. A worker now asks to stay for
4 s, and three times longer after each further failure. The benchmark also waits for every worker
before it warms up, and prints how long that took.

## Spreading workers again

After a failover, all workers go to the one follower that is left, and the coordinator that returned got none.

| option | |
| --- | --- |
| Tell a worker where to go | Not built. It needs a new message, and workers are upgraded last |
| Drop half of them at once | Not built. 500 handshakes would meet the leader together, with half the slots unserved |
| Drop up to 20 a tick from the busiest follower | Chosen. They ask the leader, which already sends each to the idlest |

The leader may hear a follower that workers cannot reach, and would then empty the good one for its
sake. So the next 20 go only once half of the last have arrived, or after a wait that doubles.

`bench/coordinators.py --files 1500000 --slots 20000 --warm-up 12 --seconds 15 --processes 3 --failover
--seed 1`, with 1,000 workers, on six cores of a VM whose load average was 60 to 170. Each cell is
without, then with, the moves.

| offered | followers' cores afterwards | commits/s at first | commits/s afterwards | longest gap while it rejoins, ms | extra attempts then |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 0.61 and 0.13; 0.40 and 0.38 | 5,021; 5,015 | 4,995; 4,955 | 101; 170 | 634; 670 |
| 20,000 | 0.85 and 0.17; 0.57 and 0.54 | 13,382; 10,551 | 12,804; 9,976 | 156; 154 | 83; 138 |
| 20,000 | 0.64 and 0.14; 0.55 and 0.53 | 9,907; 8,910 | 8,261; 8,135 | 169; 223 | 119; 48 |
| 20,000, TLS | 0.84 and 0.16; 0.68 and 0.67 | 11,473; 10,734 | 12,300; 10,025 | 152; 204 | 154; 127 |

The load is even again, with no silence. Extra attempts are within the spread of the duplicates that
stragglers get anyway. **No gain in the rate was shown:** here the rate did not halve without the moves
either, and it went with the VM's other load. The runs with the moves were the slower even before the
failover. Needless moves do not explain that: in the one pair that was counted, workers opened 2,767
links with them and 2,835 without. Whether the halving on separate machines is cured is not known.

## When a relay fails

The check's part `crowd` had passed on its usual seed. On two fresh ones, with cores to spare, a follower that was
paused or cut off had 2 and 3 finished attempts started again. A worker leaves a silent relay after 1 s, and the
leader stops offering it after 1 s, so 12 to 25 workers won that race and were sent straight back. Each waited out
its 3 s to dial, and a duplicate starts at 3.75 s. We had put all of that part's failures down to starved cores.

| option | verdict |
| --- | --- |
| Refuse only the relay just left | With five coordinators the next may have failed at the same moment. Not built |
| Dial a relay for 1 s, not 3 | A follower that is swamped by handshakes needs the 3. Not built |
| After a silent relay, ask to stay with the leader | Chosen. It saves a handshake too. The leader carries those workers for 4 s, and then moves 80 a second |

Reading that code showed a second case, which no run had played: a follower cut off from the leader alone went on
sending heartbeats to its workers, and kept them for the whole lease of 15 s.

| option | verdict |
| --- | --- |
| Pass on only the leader's heartbeats | Every worker would probe in each failover, and leave its relay after any stall of the leader over 1.3 s. Not built |
| The relay lets its workers go after 2 s without the leader | Chosen. It is what happens when a leader is killed, and a leader that stalls for so long is about to lose its lease anyway |

### Two timers that race

Both cures only shortened a worker's way back, and left it racing the duplicate. Under load it lost: the relay let go
after 3.0 s, the last worker was back at 4.5, and [six attempts were repeated](independent-check.md#relays-fails-once).

| option | verdict |
| --- | --- |
| A shorter lease for relays | The same race, and every stall of the leader would scatter the workers. Not built |
| Twice the wait before any duplicate | A paused worker would pin a small buffer for twice as long. Not built |
| The leader knows when it moves a worker or loses a relay, so it starts no duplicate for that worker until it is heard, or for 7.5 s | Chosen. With workers slowed during the cut, repeats fell from 176 in 7 cuts to 1 in 7 |

The price: a worker that dies together with its relay gets its duplicates after about 10 s, not 5. A worker that is
already known to be silent gets no new excuse, so a relay that keeps failing cannot shield it.

### A hello that comes last

The review of that cure found an older fault, which no run had met because every cut lasted 20 s. A hello waits in a
cut-off follower's socket. The worker finds another link and gets new attempts. The cut heals within the lease, and the
hello arrives. The leader numbered a relayed link when it first heard of it, so the old hello counted as the newest,
and every attempt that it did not list was started again: 394 repeats in 28 cuts. We had a rule for a late hello, and
a comment that said it covered relays. It compared those same numbers.

| option | verdict |
| --- | --- |
| The leader drops a relay after 2 s of silence too | Timers again, and a late hello within those 2 s would still count. Not built |
| Each worker numbers its own links, and the leader ignores a lower number | Chosen. No repeats in 23 cuts. Old workers and old relays give no number, and keep the fault |

Writing it showed a third case. If the late hello's link had ended before the good link's hello came, one part of the
core accepted the good link and another ignored it, so that its worker would get no more tasks. One class now decides.

## Where it ended

On quiet VMs, five runs of six held the p99 at 20,500 a second, with the leader 81 to 88% busy. We had
hoped to saturate at 28,000. The busy VM once made 33,783, but the quiet ones, overloaded and with
TLS, made 19,800 to 24,300, and their followers were then 84 to 93% busy too. Under such overload
the last of 1,000 workers took up to 75 s to connect. uvloop accepts one connection in each turn of
a loop, which is the first suspect. These runs predate `net/lobby.py`, which changed how servers accept.

## The same load on other machines

20,500 results a second, by run. Each row with two revisions took them in turns on one VM. The p99 follows the
machine and not the revision, and we had published the figure of the fastest machines.

| revision | p99 wait, ms | leader's cores | runs under 20,000 a second | Dask, tasks a second |
| --- | --- | --- | --- | --- |
| `8c8bff1` | 200; 251; 181 | 0.81 to 0.88 | | 1,910 to 1,950 |
| `8c8bff1`, without TLS | 176; 179; 167 | 0.82 to 0.87 | | the same runs |
| `a41738e` | 158; 140; 141 | 0.70 to 0.82 | | |
| `6fd7320`, then `ed345bf` | 434; 467; 285, and 272; 657; 456 | | | |
| `6fd7320`, then `dd81c01` | 421; 801; 282; 604; 388, and 3,212; 521; 545; 324; 392 | 0.92 to 1.02 | `dd81c01`: 17,588 | 1,403 to 1,844 |
| `6fd7320`, then `5c6610c` | 358; 372; 540; 1,348; 783, and 184; 492; 362; 389; 984 | 0.88 to 1.01 | `6fd7320`: 19,711 | 1,415 to 1,896 |
| `6fd7320`, then `0c3686f` | 316; 313; 1,647, and 273; 499; 2,148 | 0.93 to 1.02 | `0c3686f`: 19,626 | 1,548 to 1,866 |
| `a92a7d1`, then `67b411f` | 542; 503; 349, and 3,212; 567; 898 | 0.96 to 1.02 | `67b411f`: 19,021 | 1,496 to 1,828 |
| the same on another VM, since that looked like a regression | 315; 428; 239; 1,179; 1,909; 2,255; 253, and 344; 498; 505; 939; 1,299; 580; 291 | 0.88 to 1.00 | | |

In turns with `8c8bff1`, the first whole version, `84f9ff9`, made 12,482, 15,780 and 14,669 a second without TLS, with p99
waits of 5 to 9 s, and 11,517 with it.

## Larger steps

The aim became 20,500 a second at 70% of a core. The plan on paper was to send reports and commits as columns.

A profile at only 8,000 a second (busy, 300 workers) showed the leader at 0.83 cores. It stepped whenever it had news, and
each step brought its own look at admission, its look-up of names, its frames and its append. `perf` showed no hot spot
to rewrite: 24% in the interpreter's loop, 8% in dictionary look-ups and 8% in the allocator, which we read as cache
misses, and 6% in the kernel. So we tried fewer steps first.

**The first try lost.** News gathered for up to 40 or 70 ms once the loop was over 40% busy, and a step took in messages
for 15 ms, not 3. At 8,000 a second the leader fell to 0.63 and 0.69 cores. But at 20,500 offered (quiet, 32 cores, two
clusters at once, three runs) the rate fell from 16,300-21,200 to 13,200-15,400 with 40 ms, and 12,400-14,600 with 70. We
had forgotten that a step orders at most 256 reads. So a step that leaves work undone is now followed at once.

Commits a second at 20,500 offered, with TLS, on 8-core EPYC VMs that also ran the load. Each figure is one run. Eight
more runs were cut off by our own time limit, and what they left behind may have slowed the next.

| | commits a second |
| --- | --- |
| before | 11,429; 12,034; 12,307; 13,328; 13,549 |
| gathering, and 15 ms of intake | 13,334; 14,263; 14,320 |
| and 1,024 reads and 2,000 attempts a step, relays that gather for 10 ms, and huge pages made every 8 s, not 2 | 16,507; 18,817 |

The last row's four changes were not measured apart. Its longest gaps were 0.8 and 0.9 s, so the huge pages went back to
every 2 s. What was kept, in pairs on the same VMs, before and then after:

| offered | commits a second | leader's cores | p99 wait, ms | longest gap, ms |
| --- | --- | --- | --- | --- |
| 10,000 | 10,947; 9,977 | 0.98; 0.74 | 1,731; 316 | 114; 195 |
| 10,000 | 9,978; 10,032 | 0.93; 0.77 | **268; 309** | 117; 217 |
| 10,000 | 8,966; 10,000 | 1.00; 0.99 | 2,420; 739 | 142; 303 |
| 14,000 | 12,961; 13,971 | 1.00; 1.00 | 3,748; 1,409 | 143; 404 |
| 14,000 | 12,882; 12,597 | 1.01; 1.00 | 2,780; 1,804 | 217; 362 |
| 14,000 | 10,725; 14,347 | 1.01; 1.00 | 5,373; 1,185 | 233; 345 |

The price is in the last column, and in the second row: a leader that kept up before now makes each commit wait about
40 ms longer. One that is under 40% busy waits for nothing.

Columns were again not built. The cost that is left is spread over the objects of each attempt and each copy, which are
cold at every use. Columns would have to replace those too, and not only the messages, and that is most of `tasks/`.

### Against the first release: a miss, and a worse tail

`25bf687` and `c5edf86` in turns, on a quiet 32-core VM, at 20,500 offered with TLS, after 15 s of warm-up.

| | commits a second | p99 wait, ms | longest gap, ms | leader's cores |
| --- | --- | --- | --- | --- |
| `25bf687` | 20,124; 20,503; 20,530 | 471; 285; 312 | 148; 85; 90 | 1.00; 0.96; 0.97 |
| `c5edf86` | 23,045; 24,104; 18,888 | **2,718; 3,529; 1,857** | 787; 1,126; 630 | 0.88; 0.99; 1.01 |

The tail had grown before the larger steps: `a4ba459` had p99s of 1,469 to 3,350 ms, though with two clusters on the VM
at once. We did not find which of the changes between did that. In two runs the leader was still working off a backlog,
so a longer warm-up would flatter it; the third had a p99 of 700 ms a minute later, after a failover.

The long gaps do belong to the larger steps, since `a4ba459` had none over 225 ms. Our guess, untested, is that an append
needs many turns of the loop, and a backlog now puts a long step between every eight. The next thing to try is to let an
append in flight finish before a step that follows at once.

After the leader was killed, commits a second in each 2 s were 0; 4,784; 13,297; 8,053; 10,670; 14,903; 16,858; 15,467;
21,058; 12,224. That is one run. Nothing was changed for the sake of recovery.

### The tail: a forecast's thread, and appends behind steps

A profile of the leader was flat, so we logged the age of its inbox, and the length of its steps and appends, every 2 s.

- **The forecast.** The benchmark asks for `status` just before it measures, which starts a forecast in a thread. For the
  next 2 s the loop took in 2,400 results a second of 8,000, and its inbox grew 1.5 s old. With little slack that backlog
  lasts for the whole measurement. The thread now has a tenth of the time while the loop is busy (`Rests`). A process
  was not tried: the scene has arrays by file, which would have to be copied.
- **Appends.** The guess above was right: at saturation an append took five steps, 200 to 350 ms. With steps that give
  way and take in their news by slices, it took 30 to 50 ms. Alone, this did not mend the p99 (2,232 ms at 12,000).
- **A mistake.** At first nothing bounded the giving way on the clock. While 1,000 workers connected, turns were slow,
  and the inbox grew 5 to 17 s old. With `LATEST_STEP_S` it was 1.7 s, in one run, against 1.2 to 3.6 s before the change.

One run each, with TLS, on a shared 32-core machine. The runs of a pair went side by side, with one seed.

| offered | load | | commits a second | p99 wait, ms | longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| 8,000 | 90 | before; both changes, unbounded | 9,274; 7,665 | 2,075; **6,477** | 249; 373 |
| 8,000 | 50 | before; both changes, unbounded | 8,989; 8,249 | 1,440; 255 | 204; 107 |
| 8,000 | 35 | `25bf687`; `7d7071c` | 8,257; 8,279 | 213; 212 | 97; 99 |
| 20,500 | 12 | `25bf687`; `7d7071c` | 17,010; **16,108** | 3,168; **4,492** | 113; 254 |

Neither release keeps up with 20,500 on that machine, so the comparison on a quiet VM is still owed. At 14,000, our time
limit of 95 s cut off the runs before and after the change, but not that of `25bf687` (12,081 a second, p99 2,250 ms).

Two costs were seen and left. Ordering reads takes 8% of the leader's time, against 4% in `25bf687`. And when storage
nodes fall silent beside 200,000 attempts, `stranded.review`, `silence.review` and `_follow_the_nodes` make steps of 0.4
to 1.9 s. That showed after the workers were stopped, and silences slowed the leader while they connected too.

## Waiting for memory

The aims were 20,500 a second at 70% of a core with a p99 under 250 ms, 90% of the rate within 10 s of a failover, and
Helix simulated in ten minutes. The second was met on one machine. **The first and the third were missed.**

First the comparison that was owed, in turns on the quiet VM. The tail of 2 to 3.5 s was gone.

| | commits a second | p99 wait, ms | leader's cores |
| --- | --- | --- | --- |
| `25bf687` | 19,794; 20,201; 18,204 | 953; 416; 1,499 | 1.04; 1.00; 1.02 |
| `392a67a` | 20,293; 20,577; 19,916 | 458; 646; 740 | 0.96; 0.94; 0.99 |

### The roofline

A commit took 48 µs, and 70% of a core is 34. It is [about 100,000 instructions](cost-of-a-task.md) in the core, and by
a count from the code it touches some 90 cold cache lines. What those cost depends on the neighbours. One load that
waits for the last, in ns, with each line on a page of its own:

| lines | 4,096 | 16,384 | 65,536 |
| --- | --- | --- | --- |
| a VM that had its share of the last cache | 16 | 46 | 91 |
| three that had none | 17 to 47 | 520 to 600 | 440 to 580 |

The same simulation took 23 and 74 µs a task on one VM within ten minutes. So variants were compared in lockstep: one
process each, on one core, taking turns of ten steps, and counting CPU time.

### Options

| option | verdict |
| --- | --- |
| Results, attempts and copies as columns | Not built, for the third time. Messages alone were 38% of the profile, but their handling looks up each attempt's objects, which some twenty modules read. And it would slow the small batches of most simulations |
| Gather with `map(dict.get)` or `itemgetter` | 1,990 to 1,660 ns for a cold look-up and two fields. Too little |
| Prefetch a batch in C, one pointer at a time for all of it | 2,220 to 760 ns, against 430 when warm. Kept. It reads the interpreter's tables, but it is only a hint, so no logic is written twice |
| An allocator that reuses the block freed last, with no pool headers | Lost: `bench/alternatives/last_freed_heap.c`. New objects still fell into scattered holes, a page each |
| An allocator that sweeps a bitmap, so that new objects lie side by side | Kept. The leader's own memory rose from 0.75 to about 1 GB at peak, with the other changes |
| Decode, judge, encode and free 64 reports at a time, and step later | Kept |
| A WebSocket of our own for the followers | Not built. Their profile promised a quarter, and one follower carried all 1,000 workers without it |

µs a task in the simulator, in lockstep on a VM with no share of the last cache. Each column is one trial.

| | first | second |
| --- | --- | --- |
| `25bf687` | 81 | 75 |
| neither module, but the lists that feed the hints | 95 | |
| prefetching alone | 85 | 78 |
| last-freed allocator alone; with prefetching | 85; 74 | 69 with |
| sweeping allocator alone; with prefetching | | 75; **63** |

On the real leader, judging while warm gave a tenth alone: 57.7 to 52.2 and 59.5 to 53.7 µs, on two 8-core VMs at 15,000
a second. Prefetching, added to that, **showed no gain there** (64 and 58 µs against 62 and 62), and the sweeping
allocator was not measured alone on a leader. On the quiet VM, a leader with neither module that worked off a backlog
made 28,689 a second, at 35 µs.

**The wrong guess** was that half of a commit is waiting for memory everywhere. It is on crowded hosts. On the quiet VM
the profile hardly changed its shape, so instructions seem to be the limit there, and only columns would cut those.

### Stalls

A thread that sampled the loop whenever it was late found these. None was measured alone.

| stall | cure |
| --- | --- |
| Recounting the budgets, 0.3 s, each time that a quarter of the buffer is booked | The buffer lists its files from a column, in rising order, so the look-ups that follow are in order too |
| Looking for stranded tasks beside silent nodes, 0.2 to 0.55 s | It stops at the first copies that account for every campaign |
| Duplicating the attempts of 1,000 silent workers, 1.7 s | 10,000 a round |
| The forecast's thread had about 15% of the samples, not 10 | A thirtieth, by its own CPU time |
| Reading the mappings for huge pages, 2% | Only after the process has grown by a tenth |

Relays also gather for 20 ms, not 10. With that, and storage nodes that gathered for 50 ms, one run took 41 µs a commit,
against 44 and 48. The second change was left out, since it would delay small rehearsals.

Left: taking up a new plan holds the loop for 0.3 to 0.5 s, and a node that returns with its copies for about 0.2. The
quiet VM still shows gaps of 180 to 250 ms, twice those of `25bf687`, and we have not found what makes them.

### A failover

With results judged as they came, two failovers on the quiet VM gave **almost no verdict for 18 s**. The workers had reached
the new leader before its follower did, so all 1,000 stayed with it. A turn of its loop then took 0.2 s, and an append
needs many turns. Our reading is that intake, which now had half of each turn, filled the next append faster than that.
Now a crowd waits up to 1.5 s for a relay, and intake falls to 1 ms a turn while an append is late.

A new leader also held back staged tasks until no worker had come for 3 s, and slots ran dry meanwhile.

| option | verdict |
| --- | --- |
| A shorter wait | A worker whose dial timed out would have its attempts repeated |
| Record the workers in the log | A record for each pilot that comes or goes. Not built |
| The leader tells its followers how many it has; the next waits 0.5 s once as many are back | Chosen. A leader that is still waiting says that it does not know |

With all three, on an 8-core VM, dispatch resumed 2.5 s into the term, against 6. Commits a second in each 2 s after the kill:

| | offered | |
| --- | --- | --- |
| before | 12,000 | 0; 4,818; 22,249; 8,958; 16,227; 7,120; 10,108; 11,444 |
| after | 13,000 | 0; 22,683; 15,812; 11,207; 11,718; 13,543; 12,002; 12,965 |

### Where it ended

`25bf687` and `a2c40d1` in turns on the quiet VM. The leader has about a tenth more slack, and the same tail.

| | commits a second | p99 wait, ms | leader's cores |
| --- | --- | --- | --- |
| `25bf687` | 20,484; 19,657; 20,616; 19,658; 20,246 | 302; 759; 394; 799; 573 | 0.96; 0.98; 0.95; 1.00; 1.02 |
| `a2c40d1` | 19,974; 20,759; 20,657; 20,540; 20,652 | 613; 675; 510; 447; 442 | 0.85; 0.91; 0.95; 0.84; 0.80 |

With the same command on another quiet VM, `84f9ff9` made 7,393 a second, with a p99 of 4,205 ms. Two more runs of it
ended at their start, since its client found no coordinator running yet.

Helix in full, side by side on one 8-core VM, took 1,233 CPU-seconds with `25bf687` and 983 with `a2c40d1`.

**On separate machines there is no figure, because the storage nodes collapsed before the kill.** With 1,000 workers of
20 slots and 12 storage nodes of 2 cores, `bench/fleet` made 68,597 commits in its first minute, at whose end the leader
was killed. Each node's loop was full from the start, and its memory grew by 15 MB a second until the kernel killed it at
7.9 GB. The next leader took 6 s to come, and later ones waited for witnesses that did not answer. Two nodes, restarted under that load, spent 61% and 79% of their time in TLS handshakes, with
about 5,900 connections open. [overloaded-nodes.md](overloaded-nodes.md) has the causes and the cure.
