# What limits the rate of small files

**Problem.** The job made 520 to 550 files of 0.5 MB a second on 32 cores, with half of them idle. The aims were 2,000, 6,000 as a function, and at least twice TaskVine.

**Method.** `bench/realjob.py --tls --file-mb 0.5 --busy` on fresh 32-core AMD VMs, in memory, with every output checked. The hosts had other tenants, and like runs differ by a tenth or more.
Unless a range is given, a figure is **one run**. A file has 1.45 tasks.

## Finding the limit

We had guessed at the worker, since it had most of the CPU. Running the job as a function halved the worker's CPU and left the rate as it was: 522 and 550, against 522 to 546.
Each thread's share then showed all six storage nodes at 0.95 of a core, which is all that one interpreter lock gives, with hundreds of tasks ready. The tape service was next, at 0.77.
Once those two moved their bytes on native threads, the job made 830, and the machine was nearly full.

## What each change gains

| change | gain |
| --- | --- |
| A short command stays on its shepherd's core | 833 → 943 files a second, and the worker's CPU 17.5 → 15.6 ms a file |
| Fewer calls: constant words are not scanned, the first shell's pipes are not listed, removal does without `scandir` | the shepherds' CPU 7.0 → 6.5 ms a file of 5 kB, at the same rate |
| The filter of system calls has 110 steps, not 157 | installing it, on a loaded VM: 0.59 → 0.48 ms |
| A worker asks for 0.2 s of attempts, not 0.1 | As a function it had none waiting for 14 to 29% of the time. With 0.25 s, that was 1% after the start. No gain in the rate showed |
| SQLite's checkpoints come after 1 MiB, not 8 | The longest insert of three 30 kB outputs: 19 → 2 ms in memory, 37 → 9 ms on ext4. **On ext4 the mean rises by a fifth.** No gain in the rate showed |
| A short task's inputs are removed after its slot is free | 0.3 ms of a slot's time |
| A batch of outputs over 64 KiB is renamed and fsynced in two native calls | **None has been shown.** In turns on 32 quiet cores, 1,105, 1,205 and 1,061 files a second with it, and 826, 1,052 and 1,200 without. It was taken out, and is `bench/alternatives/filing.c` |

Binding each shepherd to one core for good gained about as much (946 → 1,081 files of 5 kB a second), but every command would then see one CPU. So the binding is to whichever core the
kernel has just chosen, only on a busy worker, only after a task of under 50 ms, and for 50 ms at most. A program that counts its CPUs in that time still sees one.

On three VMs the job with commands made 864 to 1,132 a second, once short commands were bound, and as a function 745 to 1,088. TaskVine made 241 and 290 on hosts that
were not badly overloaded, and had made 390 to 420 on a Xeon. With a storage node killed in mid-run, on six shared cores, every output was right. The rates on a disk and with delay were not measured after these changes.

## The roofline

| CPU-ms a file, with the machine full | command | function |
| --- | --- | --- |
| the user's command, or the function's process | 7.3 | 1.9 |
| shepherds | 7.6 | 5.9 |
| storage nodes | 6.7 | 6.8 |
| coordinators, which take 1.3 cores at any rate | 1.3 | 1.3 |
| tape | 0.9 | 0.9 |
| the worker's loop, which is serial | 0.55 | 0.55 |
| **the most that 32 cores allow at this cost** | **1,300 a second** | **1,850** |

`xargs` spends 6.6 ms a file on the bare commands, and bare TLS would take 2.8 for the job's hops. A system that cost nothing else would make 3,400 a second, so 2,000 leaves 6.6 ms for
all that now takes 15. For 6,000 as a function, 2.5 ms are left for what takes 14.5. Neither is within reach of trimming: it would take a shepherd and a node's request path in C.

A shepherd's profile is flat: tracing 33%, the fetch 19%, storing 10%, removing folders 8%. Half of it is the interpreter. A function does not fill the machine, and waits for the nodes: storing an
output took 20 to 30 ms, a fetch 6, and the call 1.4. Three campaigns also start some 230 interpreters, which costs the first second and a half.

## What was not built

| idea | why not |
| --- | --- |
| Twice as many attempts that fetch ahead or store | 1,084 a second against 934 to 1,088, with 364 interpreters. Storing only took longer |
| A native tracer that records plain forks and exits, and replays them in Python if something fails | By `perf`, nearly half of tracing is the kernel's. An *estimated* 5% of the job, for a second way through the code that decides verdicts |
| Finding no roles for short tasks, and running one again if a process fails | An *estimated* 4%, and tasks would run twice with no fault |
| Small outputs in the worker's batches | 300 MB a second through the one loop that is already the busiest thread |

## Why a function is no faster

Later we timed each part of an attempt, in the shepherd and in the worker, by [another method](large-files.md). Each column is one run of 7 s, with 7,000 files.

| mean ms | command | function | function, with 12 nodes |
| --- | --- | --- | --- |
| the fetch | 5.7 | 6.3 | 7.6 |
| waiting for a slot | 3.3 | 3.4 | 1.8 |
| the command or the call, and hashing | 11.7 | 3.4 | 5.3 |
| storing | 16.3 | 23.0 | 13.1 |
| three messages through the worker's loop | 2.3 | 5.9 | 4.7 |
| files a second | 1,020 | 900, and 1,030 in two other runs | 1,110, and 1,050 in another |

The worker had over 100 attempts waiting on average, so neither the leader, the tape service nor the cap is the limit. The first limit is each node's thread that writes the index, which waits for the interpreter lock after every call.
But a second lies just behind it. With twice the nodes, the wait only moves to the processors, of which eight or nine tenths are then busy.

| try, as a function | files a second, against 1,030 |
| --- | --- |
| The index is written on the loop, as a bound: a slow disk would stop the node | 1,130 |
| Renames and unlinks too | 1,050, and 1,280 with the next row and two threads for etcd |
| An attempt waits 50 ms for an interpreter to come free, before it starts one | 1,040 |
| A node's Python threads are bound to one core; all its threads | 1,200; 870. Not built: the threads of large transfers would inherit the core, and two nodes could choose the same |
| Pages of 4 KB in the index | 1,100. A bad sector would take more outputs |
| Short time slices for the nodes' loops; `SCHED_BATCH` for shepherds | 1,040; 1,040 |
| Native renames again; all 256 folders made beforehand; a switch interval of 20 µs | Nothing beyond the noise of a crowded host |

None was kept. A file still costs 15 to 18 CPU-ms, spread flat, and only cutting that would raise the rate by more than a fifth.
