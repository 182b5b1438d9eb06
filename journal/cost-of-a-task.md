# What a task costs the core and the simulator

The aim was to halve it. Helix in full took 15.2 minutes to simulate, against a target of 10, and
the leader's core was full at 20,000 commits a second. The cost was not halved. The core takes about
a sixth fewer instructions, the simulator about a fifth less time, and the target is still missed.

| `carousel simulate` | before | after |
| --- | --- | --- |
| 2 million files, three fresh seeds in turn, on a VM with one other simulation running | 122, 114, 118 s | 80, 98, 92 s |
| Helix in full, CPU, one run each on a shared VM | 15.4 min, at a load of 20 to 60 | 12.2 min, at a load of 100 to 150 |

I expected the quiet VM to bring Helix in full under ten minutes. It was slower than the busy one,
and the run was stopped after twelve. The 17.6 minutes recorded earlier came from another build of
Python, and are no baseline.

## Measuring on a machine that is never quiet

The same run took from 39 to 54 s of CPU as the load changed, and two runs side by side differed by
up to a tenth. `py-spy --nonblocking` charged short calls to their callers, and without that flag it
made the run seven times as long.

So changes were judged by counts. Callgrind, with a last cache of 1 MiB like a core's own, was
switched on for 46 steps in the middle of `workloads.py helix --cartridges 300`, and dumped at each
change of phase. Two runs agreed to about 0.01%. And the trace had to stay the same, row for row, for all
but two changes: which worker gets a task, and how many play a pool.

| for each task | instructions before | after | cache misses before | after |
| --- | --- | --- | --- | --- |
| core, 50 workers | 85,000 | 70,300 | 182 | 164 |
| core, 1,000 workers | 113,600 | 98,600 | 252 | 254 |
| core, 8 workers, as the simulator now runs it | | 64,800 | | 146 |
| the modelled nodes: 50 workers before, 8 after | 60,200 | 45,300 | 195 | 109 |

A task is some 2,500 bytecodes in about 60 functions, and the largest has 7% of them.

## What worked

| finding | change | gain |
| --- | --- | --- |
| Taking the next result from one heap of 20,000 was the hottest line, at 7%: each level missed the cache. | A calendar: pages of 32 s, sorted when their turn comes. With it, receipts made once for each node, and fewer lists. | Finishing a task went from 4.6 to 2.4 µs, in a pair of runs whose other parts differed by a tenth. |
| Dispatch and commit looked up a campaign's facts for each task, and sliced a memoryview for one input. | Take a campaign's tasks in runs. Forecast stragglers as a column. | core 86,100 to 76,500, from a start that other work had raised |
| Each worker got two or three `Assign`s a step. Its part was worked out again from a shrinking backlog, over a list of workers that did not shrink. | Divide by the workers that have yet to be served. Which worker gets a task changes. | core 74,400 to 70,300 |
| A worker costs the core about 25,000 instructions in each tick in which it speaks. | Eight workers play a pool of over 50 nodes. This makes the model coarser, and no real leader faster. The run ended 12 s later in 3.7 days. The reference workloads are not affected. | 117,700 to 110,100 in all |
| Parquet built a dictionary of each column of names and times. | Only for columns with few values; and a thread writes the trace. | 0.7 to 0.1 µs a task on the main thread |
| Attempts were built by Python constructors, and orders were freed after they had gone cold. | msgspec structs; free each order as it is delivered. | 3% of the instructions |

## What did not

**Columns.** The earlier conclusion, in [simulated-time.md](simulated-time.md), was that going further
meant arrays. Applying commits looked like the best case, since it only writes columns.
`bench/alternatives/commit_columns.py` has it in NumPy:

| µs a task | rows | columns |
| --- | --- | --- |
| 63 commits of a campaign in a step, as at Helix's full grain | 1.59 | 1.41 |
| 4, as in the reference workloads | 1.96 | 8.02 |

Results arrive as objects, so six passes only pull their fields out. And the NumPy calls cost about
25 µs a batch, several times what they do in a tight loop. A second path for small batches was not
worth 0.2 µs. To gain much, the messages themselves would have to be columns, which is a new protocol.

**Overlapping the misses.** Here a load from memory takes 130 to 190 ns when each waits for the
last, and 9 ns in a gather. I expected a pass of `map(dict.get, keys)` before each of four loops to
do likewise. None got faster.

**Huge pages**, which gave the real leader a third, gave the simulator nothing: 40.2 s against 39.4.

**The garbage collector** was already out of the way: ten collections and under 0.1 s in a run.

**Compiling.** mypyc (at `-O1`) took nine hot modules of the core almost unchanged, and the trace was the
same. I expected twice the speed. The core took 14.8 µs against 14.3 interpreted, in a run whose
uncompiled parts were 18% slower, so it gained an eighth at most. Most of the work is in
dictionaries, memoryviews and msgspec's structs, which compiled code reaches by the same calls.

**Python 3.13** was about 6% faster than 3.11, in one run. That is within the noise.

**An `OrderedDict`** of idle workers, since a dict steps over its deleted entries to find its first.
It cost 1,500 instructions a turn. Taking a round of workers from a plain dict at once costs less.

Not built: the nodes in a second process. They could overlap with the core only if its orders came
a tick late, which changes results, and every message would be encoded and decoded.

## Growth

The work does not grow with the archive. With the same code, the core took 75,000 instructions and
170 misses a task at a million files, and 76,700 and 167 at 20 million, where there were more files
for each task. Time did not grow either, as far as the noise shows: 25 µs a task in full, and 29 to
35 at 2 million files on the other VM. A real leader's growth was not measured here.

[leader-throughput.md](leader-throughput.md#waiting-for-memory) has a later attack on the cache misses, with prefetching and an
allocator. With them, Helix in full takes a fifth less time than with the first release.
