# Short tasks run in batches

**Problem.** On 32 cores, files of 0.5 MB went at 900 to 1,000 a second with a command for each, and 1,100 with a function. The aims were 1,500 and 3,500.
[An earlier account](small-files.md) had found the cost spread flat: a message, a wake-up and a few cold lines of Python at each of some forty steps.

## Design

A busy worker gives one shepherd a *lead* attempt and up to 31 *followers*. The batch has one slot. Its inputs come on one stream, and its outputs leave on one stream to each of two nodes, where they share their fsyncs.
The leader knows nothing of batches, and no stored format changes. Each task is still laid out, traced, judged, flushed and hashed by the same code as a lone one.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What is batched? | Whole attempts | Only the transfers, in processes of their own. Each task would still pass the worker's one loop twice |
| Which attempts? | Those of one campaign and one node, from the front of the queue, as far as the first attempt that may be long | Strictly the next ones. With 3 campaigns and 6 nodes, a request would carry one or two files |
| How many? | What takes 0.1 s, and at most two slots' shares of the waiting attempts | A fixed number. The last attempts of a campaign would queue on a few slots |
| A task is slow, fails, grows, or lacks its input | One rule: whatever the shepherd says about one attempt ends the batch. The report of the batch goes first, and the attempt goes on as a lone one | A path for each kind of trouble |
| When does the leader hear that a follower has started? | When the batch ends | When the batch starts. A follower that never ran would count as tried, and slot time would count up to 32 times |
| The shepherd dies, or the lead is cancelled | The followers go back to the leader, and get new numbers | To queue them again. One may have stored an output, and a second output under its number could differ |

The price of the late word is small but real. A follower that takes the whole worker down within 50 ms is not suspected, and its lead is. A task that kills only its shepherd runs alone from then on, as do the others of that batch.

## What each change gains

`bench/short_tasks.py --files 12000 --seed 1`, on fresh VMs with 32 AMD EPYC threads, in memory, with TLS. Each pair of rows ran in turn on one VM. The hosts had other tenants, so only rows of one pair compare.
A file has 1.45 tasks. The cells have each run's files a second, and the range of CPU-ms a file.

| | command | function |
| --- | --- | --- |
| before batches, `b85db795` | 1,073, 845, 902 (25.7 to 30.8) | 1,146, 976, 1,168 (18.8 to 20.6) |
| batches | 942, 961, 1,094 (25.1 to 28.3) | 1,266, 1,412, 1,463 (15.7 to 17.4) |
| before the next row, `36b462be` | 1,172, 1,163 (23.4 to 23.6) | 1,390, 1,379 (15.1 to 16.3) |
| full batches, fewer interpreters, a leaner tracer | 1,230, 1,284 (21.8 to 22.7) | 1,718, 2,100 (11.8 to 13.3) |

**A wrong guess.** On four cores the first batches cut a function's CPU by a third, and a command's by a quarter. On 32 they gained a fifth, and for commands nothing beyond the noise.
The followers came out of the 0.2 s of attempts that a worker holds, so few were left waiting, and by the CPU of the worker's loop the batches were small. A worker now asks for followers on top of that.

The last row has three changes that were **not timed apart**:

- The followers on top of the 0.2 s.
- Three campaigns used to start 240 interpreters, at about 0.1 CPU-s each with their shepherds and handshakes. A busy worker now starts one for the sake of overlap only after 500 calls.
- The tracer no longer probes the quota twice for each exit, which was 0.6 of a shepherd's 6.6 ms a file for seven probes a task. It asks ptrace, not `/proc`, for a stopped call, and reads a parent's status only if the command has threads.

**What 0.5.0 lost in the tracer.** It had cost the worker 26% more CPU than 0.4.0. [The rule against cut outputs](cut-outputs.md) added nothing, and took back a third of that, since it deleted a second filter:
in turns, `realjob.py --tls --file-mb 0.5` gave the worker 38.8 to 42.0 CPU-s a GB at 0.5.0, and 34.7 to 38.5 after it. Batches and the leaner tracer together take back the rest, as the next section shows. Every stop and every fact of that rule is kept.

## Against 0.5.0

Three runs each, in turn on one VM, with fresh seeds: 0.5.0, and the code as this entry describes it. The last payload and its size were not tuned on. The candidate also has the other changes since 0.5.0.

| files a second (CPU-ms a file) | 0.5.0 | now | from 20 to 80% of the run, now | aim |
| --- | --- | --- | --- | --- |
| command, 20,000 files of 0.5 MB | 913, 984, 951 (28.7 to 29.9) | 1,283, 1,264, 1,300 (22.1 to 22.8) | 1,308 to 1,403 | 1,500 |
| function, the same files | 1,211, 1,299, 1,267 (17.0 to 18.6) | 1,909, 1,814, 1,947 (12.4 to 13.2) | 2,089 to 2,285 | 3,500 |
| NumPy and a counter, 10,000 files of 0.15 MB, runs of 5 to 9 s | 1,139, 1,212, 1,251 (17.1 to 18.1) | 1,967, 1,829, 1,964 (11.9 to 12.5) | 2,659 to 2,711 | |

**Both aims are missed.** The worker's CPU for a command fell from 19.4 to 20.2 ms a file to 15.0 to 15.5, by 23%. To undo a rise of 26% takes 21%. 0.4.0 itself was not run again.

| seconds, NumPy | 0.5.0 | now |
| --- | --- | --- |
| a campaign of one task on the idle cluster: each run's median of five | 0.31, 0.33, 0.32 | 0.35, 0.34, 0.32 |
| the same with 200 tasks | 0.84, 0.87, 0.82 | 0.84, 0.86, 0.89 |
| one task during the job: the median, and the range | 0.47 (0.23 to 1.24), of 25 | 0.53 (0.23 to 1.15), of 14 |

On four full cores, a lone task during the job took a median of 0.46 s with batches, and 0.35 s with the same code and no batches, at 0.6 times the rate.
We blamed the worker's queue, and had it ask for only half of its followers, with batches of two slots' shares. **The median stayed at 0.46 s,** so the cause lies elsewhere, and was not found.
The change was kept since the tables above have it. It may cost a function up to a tenth: the best run before it, on another VM, made 2,695 files a second in its middle.

With a storage node paused or killed, or the leader killed, at 40% of 4,185 commands on four cores (`bench/uneven.py`), every output was fetched and right, and no attempt failed. The longest gap in commits was 1.3 s.
On ext4 and four cores, one run each, a function on files of 0.3 MB went from 196 to 290 files a second.

## The roofline

| CPU-ms a file, in the last of those runs | command | function | of which bytes, estimated |
| --- | --- | --- | --- |
| the command, or the function's process | 7.4 | 1.5 | |
| shepherds | 7.5 | 4.0 | 1.6 |
| storage nodes' threads | 3.7 | 3.6 | 2.2 |
| storage nodes' loops | 1.4 | 1.3 | 0.2 |
| the simulated library and the tape service | 0.9 | 0.9 | 0.5 |
| coordinators | 1.0 | 0.7 | |
| the worker's loop | 0.3 | 0.3 | |
| cores in use, over the whole run | 29.0 | 24.2 | |
| **the most that 32 cores allow at this cost** | **1,430 a second** | **2,580** | |

The last column is TLS, sockets, pages and checksums for 2.45 hops. It has each process's share from `perf` on four cores of a Xeon, since `perf` lacked descriptors on the VM.

- **Commands fill the machine.** The command and the bytes take 11.9 ms, which would allow 2,700 a second. For 1,500, about 2 ms more must go, and the largest part left is the tracer's Python.
- **Functions do not quite fill it.** About a fifth of the cores are idle in the middle of a run, and the start costs a second. Some 2,000 tasks are ready, the buffer is half full, and no loop is over 0.6 of a core.
  So the slots wait for their fetches and stores. We did not time those waits again. Even a full machine would miss 3,500: that leaves 9.1 ms, of which the bytes take 4.5, and all else takes 7.9 today.

## What was not built

The estimates are for a function, from profiles and small trials on four cores.

| idea | gain | why not |
| --- | --- | --- |
| Write inputs over those of the last batch | 1.5%: an input's life in scratch falls from 150 to 220 µs to 80 to 100 (`bench/alternatives/small_spares.py`) | Each spent input must be checked for what its task did to it |
| Pages of 4 KB in the outputs' database | 2%: an insert of 32 kB falls from 155 to 89 µs | Salvage would have to know two sizes, and tiny outputs write twice as much |
| One native call for all the inputs of a batch | 1.6% | One missing copy would spoil the stream |
| One fetch for the campaigns that share a small file | Under 2%, computed: each task needs a copy of its own, which costs a third of a hop | It ties batches of different campaigns together |
| Install the filter of system calls once, in a thread that starts all commands | At most 0.45% of a command's job, by `perf` | We had expected far more |
| The tracer in C | At most 15% of a command's job, which is all that tracing costs the shepherd | A second copy of the code that decides verdicts |
