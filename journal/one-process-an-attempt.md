# One process does the whole attempt

**Problem.** A slot was held 96 ms for a command of 3 ms. Each task made three or four calls to a pool of processes, a fork of an interpreter, and small transfers in the worker's one loop.

**Design.** The shepherd lays out, fetches, runs, traces, hashes and stores, and blocks wherever that waits. It tries each transfer once. After any trouble the worker's own client takes over,
so the rules for silent, full and corrupt nodes stay in one place. To cancel is to hang up: the warden kills the shepherd. Only the command needs a slot, and a worker with short tasks asks the
leader for 0.1 s of them. Under 100 attempts a second, small files still travel in the worker's batches, since 200,000 slots would otherwise make three handshakes a task.

Not built: several whole workers behind one link, which keeps asyncio's cost for each byte; and one process a slot with several orders queued, where a short task waits behind a long one.

## What each part gains

The native spawner alone, in CPU-ms for the benchmark's command of three programs, 200 starts each, on a busy VM:

| | shepherd | command | the same, all on one core |
| --- | --- | --- | --- |
| bare `posix_spawn` | 0.2 | 4.7 | 0.1 and 3.1 |
| fork, traced | 5.2 | 10.0 | 3.7 and 7.8 |
| spawner, traced | 2.5 | 5.5 | 1.7 and 4.1 |
| spawner, untraced | 0.6 | 4.8 | 0.4 and 3.2 |

The child shares the shepherd's memory, which holds the token, until its exec. So a standard input that is not one of the task's inputs still takes a fork, as does Landlock.

**The other parts were not measured apart,** nor apart from the storage nodes' changes of the same time. `bench/realjob.py --tls --slots 12` on 12 cores of that VM, in turns with `f013c15`, outputs checked:

| files | runs | before | after | the worker's CPU-seconds a GB, with commands: before | after |
| --- | --- | --- | --- | --- | --- |
| 0.5 MB | 3 | 103 to 125 a second | 245 to 271 | 63 to 70 | 36 to 39 |
| 10 MB | 1 | 0.60 GB/s | 0.68 | 5.7 | 4.4 |
| 200 MB | 1 | 0.6 GB/s | 1.0 | 3.6 | **3.7** |

The runs took only 6 to 13 s, with two starts of the command line. The old version got half as many small files, which understates it. At 200 MB the worker gained nothing.
The rate of a `function` has not been measured. A task's overhead (`bench/overhead.py`, one run each) fell from 14.2 to 5.3 ms.

## The roofline, and what is left

The aims of 2,000 files a second, 6,000 as a function, and 5 to 7 GB/s were **not shown**, and nothing was run on 32 cores. A small file now costs about 31 CPU-ms: commands 8.3, shepherds 8.0,
nodes 8.1, coordinators 4, tape 1.1 and the worker's loop 0.9. That allows about 1,000 a second on 32 such cores, and the loop about 1,100. The bare command alone would allow 4,500.

- Tracing costs 2.6 ms a task, spread over a dozen stops, with no hot function. Installing the filter takes 0.2 to 0.3 ms of that. A native tracer would have to include the roles.
- A traced command is a quarter cheaper if it shares a core with its shepherd. Pinning would be inherited by commands with threads, so it was not done.
- Sent files are still unpacked in the worker's threads, for each attempt of a command.
- Waiting with `waitid` in place of the futex would save a wake-up, but an exec that hangs would then escape the time limit.

## Functions

A function's process is started, hidden and traced as a command is. The hard case is a call that returns while something of it goes on: a thread, a child, or a file with unwritten data.
Failing such calls would refuse code that is sound as a script. So the process exits as a script does, and is judged as one. Any failure ends it too.
Only processes of under 64 MiB fetch ahead, since that takes more of them than there are slots.
