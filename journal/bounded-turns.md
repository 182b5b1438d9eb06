# One allowance for a turn of the leader

**Problem.** At the brief's size, plain use held the leader's loop for seconds or minutes, and each next leader began the same turn. Model testers showed it nine ways on three real coordinators with played nodes.
Each loop had a limit of its own, in its own unit: files passed, attempts given, folder inputs, inputs searched, pairs recounted. None counted what the work went by, which was the readers of a file or the inputs of an attempt.

**Decision.** `Context.allowance` counts pairs of a task and a file. It replaces `MAX_PASSED`, `MAX_ASSIGNED_PER_STEP`, `INPUTS_PER_ASSIGNMENT`, `MAX_FOLDER_INPUTS`, `MAX_INPUTS_SEARCHED` and `MAX_COUNTED`.
An allowance only cuts work into turns. So where the work itself was needless, that went first:

| change | what it took away |
| --- | --- |
| a *series* of tasks with the same inputs is one row of the index, and opens at once | a Python call for each member of a bundle, and a sort of all members at each visit |
| a much-read file is split by campaign: pairs for those with few readers, arrays for those with many | about 100 µs of NumPy calls for each request and file, now about 10 |
| the coordinator sorts to find distinct values | NumPy's hash table, which held the interpreter's lock for up to 8 s |
| failures are listed by host | a pass over all failures for each bar |
| campaigns are listed by pool, once for a pass | pools times campaigns in dispatch and `status`, where each download has a pool |

## How the causes were found

A thread in each coordinator sampled all stacks every 20 ms. It logged each turn of over 0.5 CPU-s, and each time that it could not get the interpreter's lock for 0.7 s.
The second named [the unknown cause](bugs/planning-with-shared-file-costs-the-lead.md) in its first run.

`tests/core/test_growth.py` plays a scene with tiny portions at two sizes, and counts calls and allocated bytes in each turn. Calls in the longest turn, as a scene grows fourfold:

| scene | before | after |
| --- | --- | --- |
| members of four bundles | 6,302 to 18,255 | 2,857 to 2,857 |
| the same, with a shared file | 84,708 to 330,328 | 3,505 to 2,987 |
| tasks that take turns on two files, with a shared one | 45,374 to 166,257 | 6,516 to 6,459 |
| inputs of a task | 7,167 to 25,167 | 2,502 to 3,282 |
| files that 70 requests read | 57,330 to 215,106 | 18,994 to 18,990 |
| requests that read 12 files | 83,626 to 320,430 | 18,994 to 73,660 |

The last row still grows: some chores pass over all campaigns or hosts, and are spaced by their number. For those two dimensions the test allows so many calls for each as fit a second at the brief's size.
It also allows 40 bytes for each added row, since a pass with arrays over a column is how a command changes it.
It does not see a thread that holds the lock, the coordinator's own code around the core, or steps and redos.

## What failed, and wrong guesses

- **The suspect was the plan,** and the proposed cure a process for it. It was one `np.isin` in the index. A process would have copied gigabytes, and left 150 other calls of the same kind.
- **Replacing those calls one by one** was rejected: the next one written would bring the bug back. NumPy has no setting, so `memory.sort_for_sets` replaces one private name, and a test fails if that name changes.
- **One allowance that all phases draw on** lets the first starve the rest. Each phase therefore gets at least half, and a turn can take about three allowances.
- **Making a drive's feeding wait for a spent allowance** would spin: a sweep that is refused after a costly look-up would never reach the code that parks it. Only progress, a read or a pause, ends a step's orders.
- **Short turns were not enough.** With turns of 0.5 to 1.2 s in a row, 400 requests still changed the lead four times. Those turns were batches that were tried for each file and always failed. The logs were not kept, and the guess was an append's timeout, since steps gave way to it only in its first 0.25 s. Each long step now gives way anew. A later run showed a likelier cause: the leader [blamed its network](bugs/busy-leader-blames-its-network.md).
- **Nor were they for wide tasks.** No turn took 0.5 s, and still another campaign had no commit for 6 CPU-s: the first pool spent every allowance. That pool now goes last in the next step.
- **Opening a bundle's members with arrays, in portions,** was designed and dropped. The sweep would still have sorted 20 million rows for one cartridge.
- **The first scene of broken hosts passed on the old code,** since a hundred hosts are too few for the square to show. Two direct tests took its place.
- **A tiny allowance in all trials** changed the runs of pinned seeds, so it has trials of its own, in `tests/trials/test_allowance.py`.
- **A limit of 32 steps** would have refused a pairwise reduction of an open campaign after five other steps. It is 64.

## At the brief's size

One run each, on three real coordinators with played nodes, on a 32-core machine that others loaded. The gap is the longest that another campaign had no commit, in CPU time of the leader's loop.
The sampler logs only turns of over 0.5 s.

| scene | longest turn | gap | changes of leader |
| --- | --- | --- | --- |
| 20 million tasks with a shared file: the first commits after 96 s | under 0.5 s | 0.4 s | none |
| 20 million members of ten tars, with a shared file. The three coordinators take over 16 GB | under 0.5 s | 0.4 s | none |
| 10,000 requests for the same 2,000 files | under 0.5 s | 1.3 s | none |
| the same, after the leader was killed | 0.7 s | 0.8 s, from 15 s after | none more |
| 3,000 tasks of 1,000 members, and 4,000 free slots | under 0.5 s | 0.2 s | none |
| a step with `with_raw` is submitted to 20 million tasks | **1.3 s** | 1.3 s | none |
| its parent is suspended, resumed and cancelled | 0.8 s | 1.0 s | none |
| `outputs --delete` of 2 million | under 0.5 s | 0.3 s | none |
| 20,000 hosts of one slot fail every task within a second | 0.7 s | **5.0 to 5.8 s**, in three runs | one in the second run, [since mended](bugs/busy-leader-blames-its-network.md) |

## Still open

- **20,000 failures a second are more than the leader takes in.** Each costs about 0.25 ms, spread over many functions, and news is taken in its order. So another campaign's results wait behind them. It needs a queue for each pool, or cheaper failures.
- **A command that changes all tasks is one record, in one turn.** In the core alone, at 4 million tasks, `retry` and `abandon` with a shared file took 0.3 s, and `approve --anyway` 0.4 s. That makes 1.6 and 2.2 s at 20 million. Several records would let a failover leave the command half done.
- **Declaring a step with `with_raw`** writes 400 MB of fresh columns on the loop.
- **A chain that was stored before the limit** still costs `status` the square of its length or more. A test is expected to fail.
- **A campaign with hundreds of redos** costs [their square](bugs/collect-after-many-redos-stops-all-commits.md): one turn of 1.2 s at 300.
- By reading, `stranded.review` and `Books.lost` take about 0.25 s for each pass over 10,000 requests that read a lost node's files.
- Not tried: the delivery of millions, which played nodes cannot do; `get` of a million files; the page in a crowd; a reduction that is submitted after millions of commits, though [its cause](bugs/delete-of-delivered-production-takes-hours.md) is mended for a parent that has ended; whether the leader's memory levels off under single opens.

## What it costs

- A chain of over 64 steps is refused. Longer ones that are stored still run.
- A quick campaign's stop is opened whole only if its files have under 16,384 readers. Otherwise it is swept.
- A sweep that carries 48 campaigns or more orders its files one by one.
- While steps take over 0.1 s and the log is slow, each waits up to 0.25 s more.
- The rate of commits was not measured again.
