# Books in events, CPU time and memory

## The problem

A collaboration checks a production by its events: as many must come out as went in. The books had only tasks and bytes, so a model that tried the product
fetched every output and summed by hand. With wall time as the only measure, a sample could not size `memory`, and no report of CPU hours could be written.

## Where the sums live

| option | |
| --- | --- |
| Running totals in the campaign's facts | Free to read. But a redo must then subtract each superseded task's numbers, which the catalog would have to keep: 100 columns for 300 million tasks. Losses, cancelled redos and steps' cascades would each need a correction |
| A reduce step that the user writes | Works today, but only at the end, and reads every output |
| **In the ledger, and summed on request** | Chosen, and the only one built. The numbers are part of the commit, and the rows that count are the manifest's own. Nothing can drift |

The leader passes the numbers through as one opaque text. Summing a million tasks with three whole counters takes 1.2 CPU-seconds, beside reading the ledger, and 2.2 if one of them is a fraction.
That is why `status` does not show them.

Floats would have been quicker, and their sums depend on the order. Sums of weights are compared between steps, so the digits that the task wrote are kept, and added as decimals.

A bad file fails the attempt. The likeliest slip is `echo "events $(count x)"` where `count` has failed, and to skip that line would give a sum that is silently too low.
For the same reason the answer says how many outputs have each counter. The file is flushed before it is read, as outputs are. A task that writes none pays for one `access`.

## CPU time and memory

CPU time is the difference in the shepherd's `RUSAGE_CHILDREN`, which is whole since it reaps every orphan. A function's process reports its own with each reply.

| for the peak | |
| --- | --- |
| A cgroup's `memory.peak` | Exact, but a pilot can seldom make cgroups |
| `ru_maxrss` of the shepherd's children | Never falls, so it would be that of an earlier task |
| `ru_maxrss` from each `wait4` | Free, and misses no spike. But it is that of one process: half the truth for two that hold 150 MB each |
| Sampling the sum | Sees those, and misses short tasks and spikes |

The larger of the last two is taken. Sampling begins after a second, and goes through pages only if the plain sum could raise the peak. A function's process
resets its mark through `clear_refs`, when a call has left it above what the process now holds.

`date` shows a peak of 20 MB: at an `exec`, Linux keeps the mark of the memory that is left, which is the shepherd's. No campaign is sized that finely, so it stays.
