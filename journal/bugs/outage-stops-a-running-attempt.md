# When all workers lost the storage nodes, a finished result was thrown away

Found by a model tester, on real processes. [The fix for `max_running`](cut-off-worker-keeps-max-running.md) had caused it.

**Cause.** An attempt is stopped only if another worker would take its task. Idle workers make no calls, so they had no complaints, and passed for sound. The fix's own test had them all complain.

**Fix.** Before it stops an attempt, the leader has all workers probe the nodes in question, and gives them 15 s to complain.

**Not chosen.** To have them probe for as long as any worker is cut off. One bad pilot would then load every node with everybody's probes.

**Test.** `test_no_attempt_is_stopped_for_workers_that_have_yet_to_find_that_they_are_cut_off_too` in `tests/core/tasks/test_silence.py`.

**Cost.** Such an attempt is stopped at least 15 s later, after a few probes from each worker.
