# The sweep that `defer` gives was lost in a failover

Found by a model tester, on real processes, with the script `hunches/defer-loses-its-sweep-in-failover.py`.

**How it showed.** A task was deferred under a leader that still awaited its workers, and that leader was killed. The task never ran, and `wait` said that it had failed in the later sweep.

**Cause.** `Preemption` kept the grant in a set, and recorded it at its next review. That does not run while workers are awaited, so the answer went out first.

**Fix.** `LaterSweep` is recorded in the same batch as the deferral, and the set is gone.

**Test.** `tests/core/campaigns/test_controls_failover.py`, `test_the_sweep_that_defer_gives_outlasts_such_a_leader`.

**What failed, and wrong guesses.** Deriving the grant when the catalog applies the deferral needs no record at all. It was not done: a coordinator that replays an old log would then differ from one that reads an old checkpoint.

**Cost.** None.
