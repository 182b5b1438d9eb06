# A storage node ended with no line in its log, and another was written off though nothing had struck it

Each was seen once, by a model tester and by [a model that reviewed tests](../review-of-loosened-tests.md#one-run-that-is-not-explained). Nothing was lost. **Neither could be repeated, and no cause is proven.**

**What is known.**

- A Python error prints a traceback and `TERM` logs a line. The kernel's log had no segmentation fault or kill for memory at that time. That leaves `KILL` or `HUP` from outside, a bus error, or an `abort` in native code. Many testers shared the machine, which has only 32,768 process ids.
- The leader writes off only a node with no connection, and any hello ends that. So the second node had ended too, or could not dial. Its checkout was being edited while it ran.
- In both, another node had just restarted, so this one was dialling it.

**What was tried.** The first walk, three times with its seed and with three others. The second scene, six times. Ten minutes in which two nodes of five were killed, paused and wiped 55 times under load.
One of the others ran under `strace`, which saw no `close` fail, and no `epoll_ctl` fail in a way for which libuv aborts. No node ended, and no sound one was written off. `_errands.c` and every owner of a raw descriptor in `net/` were read.

**What was found.** uvloop 0.21 and 0.22, which the package allowed, close the descriptor of a cancelled dial and leave the socket object to close it again. By then it may be a thread's file, or a socket that the loop watches.
The locked version, 0.24, does not do that, so it is not what was seen.

**Fix.** uvloop 0.23 is now the least. Every node enables `faulthandler`, so an abort or a bus error leaves each thread's place in the log.

**Tests.** `tests/net/test_process.py`. The first failed before, and the second fails with uvloop 0.22.1.

**Cost.** None.
