# A helper that asked to die with a threaded launcher failed a sound attempt

A model tester found it on real processes: 36 of 60 tasks of a Python launcher with idle threads, and 2 of 12 of a Go program with `Pdeathsig`, failed with "a process got signal 9".

**Cause.** Such a death was excused if the helper had another parent by then. But Linux sends the signal when the *thread* that forked it ends, and the helper first passes to another thread of the same process.

**Fix.** The tracer remembers which thread forked each process, and also excuses the death if that has ended. Where nothing is traced no fork is seen, and the parent's first thread stands in.

**Rejected.** Excusing it once any thread of the parent has ended would hide a kill for lack of memory under any launcher with a pool of threads.

**Tests.** In `tests/worker/test_endings.py`, `test_a_helper_may_die_with_the_thread_that_made_it` fails without it, and its neighbour shows that a kill from outside still counts. The script holds, with its trigger and without.

**Cost.** An entry for each process.
