# The tracer finishes a system call that it has cut short

**Problem.** Tracing is not free of effects. An ignored signal is delivered to a traced process, and ends its blocked `write` with only a part written. So does a batch system's `STOP`.
A program that makes one large write and ignores the count, as unbuffered Python does, then [commits a cut output](bugs/tracing-cuts-pipe-writes.md): 16 to 26 of 40, where by hand it was 0 of 200.

| option | outcome |
| --- | --- |
| Hand back an attempt whose write was cut | Not built. At that rate sound tasks would use up their ten starts, and programs that do loop would pay too |
| Block `CHLD` in the command | Not built. The mask is inherited, and shells need the signal |
| Stop at every large write, by seccomp | Not built. A stop costs about 0.1 ms, for each buffer of every program |
| Trace nothing | Every failed stage would commit |
| **Make the call again for the rest** | 0 of 40 are cut |

**How.** At a stop for a signal, `worker/resuming.py` reads the registers. If a transfer has returned short, it moves the arguments on, steps the thread back to its `syscall`, and follows it until all is moved or the call fails.
It then puts the registers back, with the sum as the result. The pieces of a `writev` or `sendmsg` go one by one, so the program's memory is never written. Reads are resumed only where a short one is not natural:
`/dev/zero`, random bytes and `MSG_WAITALL`. A signal with a handler leaves the call cut, as by hand, unless a suspension has brought it. That one is blocked until the call ends.

**Threads.** A signal wakes one thread, and another may take it first. The woken one then returns short with no stop. The tracer itself causes a child's `CHLD`, by passing the child on, so it first interrupts the parent's threads that could be hit.

One thread made 1,500 writes of 300 KB to a pipe, beside three others. A suspension was `STOP` and `CONT` to all processes, in random order.

| the other threads | suspensions | short writes in 0.4.0 | now |
| --- | --- | --- | --- |
| start programs without a pause | none | 59 | 0 and 0 |
| compute | 123 and 116 | | 0 and 0 |
| start a program a second | 130 and 136 | | 0 and 0 |
| start programs without a pause | 176; now 351 and 271 | 192 | **16 and 6** |

In every run the bytes that arrived were those that the counts said.

**What is left.**

- The last row. The tracer cannot foresee a suspension's signals, so the likely cause is that another thread still takes one first. That leaves no trace.
  So a suspension hands the attempt back if it finds a process with threads and a pipe or socket, within a second of a stop. Doing so for every process with threads would catch all that import NumPy.
- Programs of 32 bits, and machines other than x86-64. `worker/cuts.py` only reads their registers, follows a thread whose write was cut, and hands the attempt back unless its next write begins where that one stopped.
  That is tested for i386. The places for ARM64 and POWER have never been run, and `sendfile` and `sendmsg` are not followed. On any other machine, an ignored signal to a writer of a pipe hands the attempt back.
- A wait such as `epoll_wait` still fails with `EINTR`. Making it again would begin its timeout anew at each child's end.

**Cost.** CPU-ms, by `bench/alternatives/tracing.py`, in turn, on a machine at a load of about 80.

| command, traced | 0.4.0 | now |
| --- | --- | --- |
| `true` | 1.5, 1.5, 1.5 | 1.6, 1.5, 1.5 |
| three stages | 8.0, 7.0, 6.8 | 7.3, 7.5, 7.2 |
| 100 programs | 135, 128, 127 | 153, 141, 142 |
| 5,000 signals | 517, 540, 667 | 783, 707, 947 |

Those include the look at the disk and at the parent as each process ends. A parent with many threads also pays a stop of each for every child.

**The checker.** `python -m checker by-hand` compares eight pipelines with runs by hand, on a cluster whose workers are suspended. Under 0.4.0, seeds 1 to 3 had 8, 8 and 7 wrong outputs. Now seeds 1 and 101 to 107 have none.
