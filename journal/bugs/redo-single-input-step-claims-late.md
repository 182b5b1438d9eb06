# Just after a failover, a step with one input a task got its claims late too

Found by a model tester, on real processes.

**How it showed.** A redo of 6 files took 12 reads while a new leader waited for a worker.

**Cause.** The follower ran only once the workers were known, and the redo did not wait for that.

**Fix.** The follower runs as soon as the step is indexed. It needs no workers: a task that gains or loses claims gets a new floor. [A parent commits nothing while its step is behind](../steps-behind.md), which also has the options that lost.

**Test.** `test_a_redo_waits_for_its_step_while_a_new_leader_waits_for_workers`, in `tests/core/steps/test_raw_behind.py`.

**Cost.** None further.
