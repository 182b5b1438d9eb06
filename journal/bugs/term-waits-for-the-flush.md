# A worker that got TERM waited for its disk's flush

**Found** by a model tester, in [the check for lost temporary writes](lost-temporary-writes.md). On a 20 MB/s disk with 400 MB of a neighbour's unwritten, a task that made one empty
temporary file kept its worker for 22 s after `TERM`. 0.2.0 left in 0.2 s.

**Cause.** `syncfs` ran in a thread. Nothing interrupts it, and a process cannot exit while one of its threads is in it. Many slots could also fill the default pool of threads, which looks up
host names. The flush of an output had the same fault: it ran in another process, but a cancelled call waited for that to end.

**Fix.** `syncfs` runs in a process of the pool, which is handed the descriptor, since a new one would not be told of earlier losses. A cancelled call that flushes waits 0.5 s at most for its process.

**Test.** `tests/worker/test_slow_flush.py`, whose three cases failed before the fix.

**Rerun.** The worker leaves in 0.6 s. The control holds.

**Cost.** One fork for each task that had temporary files. The flushing process outlives the worker until the disk is done.

**On the way.** Moving the call to the pool would not have been enough: a process keeps its socket open until its last thread has left the kernel.
