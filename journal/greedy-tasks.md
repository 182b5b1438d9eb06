# A worker stops its greediest task

**Problem.** A batch system kills a whole pilot for its memory. [Parting the suspects](parting-suspects.md) finds the culprit after five dead pilots,
and holds it. `memory_growth` never applied, since no attempt had ended for its memory.

| option | |
| --- | --- |
| a cgroup for each task | exact, but a pilot is seldom allowed to make one |
| `RLIMIT_AS` or `RLIMIT_DATA` | counts one process, and address space that Java, CUDA and ROOT never touch |
| stop each task at its `memory` | fails tasks that harm nobody, and has no answer for those that declare none |
| **watch the sum, and stop the task that is furthest over when it nears the limit** | chosen |

The sum is the cgroup's own count if the limit is a cgroup's, and otherwise that of `RssAnon` and `RssShmem` over the worker's descendants. The latter counts
a forked page once for each process, so it only decides when to look closer: before a task is stopped, `smaps_rollup` gives the proportional sizes.
The next look comes when 10 GB/s could have filled what is left, and while nothing grows, looks take at most a twentieth of a core. Growth since the last look counts twice more.

Nothing is stopped if the tasks' excess is smaller than the distance from the mark, or past it than 1% of the limit. Otherwise a task that is 1 MB over would pay for neighbours that fill their own `memory`.

In the checker, with a limit of 1 GB and four tasks of 40 taking 600 MB at one stroke beside neighbours of 150 MB, a first version
kept the pilot to 969 MB in one run, and lost it at 1,177 MB in the next, on an overloaded machine. It went through all pages at each close look, and rested afterwards.
The shares are now kept until the set of processes changes, and there is no rest during growth. That was not enough (1,205 MB): the shepherd also read all of `/proc` before it killed.
The worker now sends the `KILL` itself, and the next run peaked at 955 MB, with all 40 committed.

A model tester then had a task of 560 MB stopped for using 1.11 GB. Between `vfork` and its exec, a child shows all its parent's pages, even as its proportional size.
Such a child is now left out, and sizes are read together with their shares.

On quiet cores the lab lost a pilot again, at 1,208 MB. Near the limit, looks are 10 ms apart, so the guard saw only 20 ms ahead. One close look at 590 MB takes 17 ms of CPU.
Growth is now expected to last for 0.2 s at least. In twelve alternating tries each of the guard alone, on overloaded cores, with a limit of 1 GB:

| least time ahead, s | median peak, MB | worst | over the limit |
| --- | --- | --- | --- |
| none | 1,030 | 1,103 | 9 |
| 0.1 | 951 | 1,010 | 1 |
| **0.2** | 890 | 1,036 | 1 |

The cost: a task that is over its `memory` and growing fast can be stopped though it would have levelled off just under the mark.
It was not enough for the lab. The next run lost a pilot too, as it passed 1,000 MB.

**Limit.** It samples, so a fast enough command wins. With a cgroup the kernel then usually kills the largest process, which also counts for `memory_growth`.
It has not been tried under a real Slurm or HTCondor.
