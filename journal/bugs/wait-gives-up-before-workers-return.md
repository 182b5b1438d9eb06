# After a restart, `wait` gave up on a failing campaign before its workers were back

Found by a model tester, on real processes.

**How it showed.** Pilots returned after 60 s. `wait` had exited with 3, though nothing had failed since. It was a regression of [this fix](failover-forgets-the-breaker.md).

**Cause.** The kept breaker was given as the reason even with no worker.

**Fix.** With no worker, it is the reason only if a probe has failed under this leader. The first probe is promising however late it starts.

**Test.** `tests/client/test_waiting.py`: `a_new_leader_with_no_worker_does_not_say_that_tasks_are_failing`.
