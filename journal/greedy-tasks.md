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

## Room to grow

That was the fourth patch to a forecast of growth. All four left the same contract: a task may grow until the worker stops it, so any delay of the worker's loop loses the pilot.
The contract is now the reverse. **A task may grow only by the room that the worker has given it.**

| option | |
| --- | --- |
| child cgroups, where they are delegated | exact, but most pilots have none, so the other way is needed as well |
| `RLIMIT_DATA`, or a seccomp stop at each large `mmap` | both see address space. Nothing tells 600 MB that will be touched from Java's heap or a `numpy.zeros` that will not |
| a `perf` counter of page faults that signals | the kernel itself would stop the task. But Debian and Docker forbid it, and without privileges it misses the faults of a `read` |
| the old guard in a native thread | quicker, but still one race, against a close look of 30 ms a GB |
| **each shepherd keeps its own command within a room** | chosen. It is idle, has no other thread, and as the tracer knows the processes and can halt them unseen |

The worker shares half of what is free among its slots, 10 MB at least. A shepherd looks when 10 GB/s could have used its room, 2 ms apart at least. It asks for more at half, and at the
whole it halts the running threads of each process that is still growing. The worker can then take as long as it likes to count shared pages, so the forecast went, and with it the stopping
of tasks that would have levelled off. One long system call (`MAP_POPULATE`, the `read` of a whole file) heeds only `KILL`, so a halted process that still takes all that the worker has spare is killed by its shepherd.

**Dropping the forecast has a cost.** It also covered files on a tmpfs, which no shepherd sees. A test in which memory grows by 1 GB a second during a slow look passed with it, and is now expected to fail.

**The first version committed wrong outputs.** A halt can cut a system call short, as Ctrl-Z does. We knew that, left sleeping threads alone, and guessed that the rest was too rare to matter. A model tester then had 20 of 40 runs of
`dd if=/dev/zero bs=300M count=1 | wc -c` commit short. Now each halted thread is looked at where it stops. Unless that is outside any system call, in one of a few that are known to be safe, or in a read or write of a file on disk, the attempt is handed back.
From its third start a task is not halted, so that it cannot be handed back for ever. The same tester had 600 MB of shared memory counted as 1.98 GB, from shares that were 2 s old. They are now read afresh before any stop.

**No task is killed on an estimate.** That was not the last false kill. The shepherd's own went by the sum of its processes' growth, so 1.2 GB of shared memory that eight untraced processes read "used 2.46 GB", in 8 of 8 runs.
Now a sum of sizes only says when to measure, and both the worker and the shepherd kill on `footprint.weigh`. Adding up proportional sizes is not enough for that: the processes are read in turn, so a parent that is read
before its children map its pages counts them whole, and they count them again. What a process maps or lets go during the measurement is therefore left out. The shepherd skips the 30 ms a GB if one process alone is too large.
Counting only anonymous pages was the other option, but would miss one `MAP_POPULATE` of shared memory. The price: the shepherd has no measurement from before the halt, and takes the sum of sizes for it. So in a task that already shares much,
one long system call is left to the worker's next look. Where the kernel gives no proportional sizes (before Linux 5.3, or for a privileged process), a process still counts whole.

The lab's `pilots 1`, which had lost a pilot in each of its last two runs, peaked at 851 MB, where the mark is 840.
With the worker stopped by `SIGSTOP`, neither one nor three tasks of 400 MB get there under a limit of 400 MB. Before, nothing stopped them.
With two tasks of 600 MB and two of 150 MB under 1 GB, on two cores beside six busy loops, three alternating runs peaked at 892, 891 and 889 MB, and the old guard's at 817, 874 and 832. So that scene does not show a gain:
the old one stopped them earlier when it was in time.

What it costs, in percent of a core, with four idle tasks that bring the pilot to 1.1 GB (one run each, on shared cores):

| limit | each shepherd | before | the worker | before |
| --- | --- | --- | --- | --- |
| 8 GB | 0.3 | 0.02 | 0.3 | 0.3 |
| 2.5 GB | 1.3 | 0.02 | 1.0 | 0.9 |
| 1.3 GB, which is 30 MB from full | 4.0 | 0.02 | 8.0 | 8.0 |

A command that ends before 10 GB/s could have used its room is never looked at: 100 ms with 2 GB free for each slot.

The first version lost failures' causes. The worker sent a room to a shepherd that had just exited, and the broken pipe closed the socket before its last message was read. A shepherd now waits for the worker to hang up.

**Limits.** It is not the kernel that halts a task, so a shepherd that waits for a core while its task has one can still be late by more than the reserve. Only a cgroup would close that.
Files on a tmpfs and pages copied after a fork do not show in a process's size, and are sampled by the worker as before. It has not been tried under a real Slurm or HTCondor.

Counting page faults would show the copied pages, but also every `malloc` that is freed again, and each needless halt can hand an attempt back. That was not built.
A shepherd could instead weigh a forked command closely whenever its worker is late. That was not built either: at 17 ms a look and a tenth of a core, a task copies far more than the reserve between two looks.
