# A helper that asked to die with a threaded launcher fails a sound attempt

**Fixed.** [Statuses alone](../statuses-alone.md) decide now: such a `KILL` always counts, and the line that the failure prints excuses it.

**Until then it was open.** A model tester found it on real processes: 36 of 60 tasks of a Python launcher with idle threads, and 2 of 12 of a Go program with `Pdeathsig`, failed with "a process got signal 9".

**Cause.** Such a death is excused if the helper has another parent by then. But Linux sends the signal when the *thread* that forked it ends, and the helper first passes to another thread of the same process.

**Built, and undone.** The tracer remembered which thread forked each process, and excused the death if that had ended. The script held. A second model tester then killed such a helper from outside, under a parent that ignored its status.
The thread that read its pipe ended before the tracer looked, and a cut-off output committed in 10 runs of 12. So did one whose thread had ended before the helper asked for the signal. That second case could be told apart,
but the first needs the order of the two ends, which the tracer does not see. A sound attempt that is run again is the lesser harm.

**Tests.** In `tests/worker/test_endings.py`, `test_a_helper_may_die_with_the_thread_that_made_it` is expected to fail. Its neighbour shows that a kill from outside counts.
