# Pilots that came while the leader hung made a failover repeat attempts

Found by a model tester, on real processes, with the script `record/new-pilots-cut-short-the-wait-for-workers.py`.

**How it showed.** A worker reached the new leader 2.3 s after the others, and both its attempts had been started again.

**Cause.** Any worker on its second link counted as back, also a pilot whose first hello no leader had heard. So the count was full too soon.

**Fix.** A hello says whether any leader has ever answered the worker. Only such a one counts as back.

**Test.** `tests/core/tasks/test_workforce_failover.py`, `test_a_pilot_that_no_leader_had_answered_does_not_pass_for_one_that_is_back`.

**What failed, and wrong guesses.** Counting only workers that bring attempts was rejected: idle ones are in the old leader's count too, so every failover would take the long wait.

**Cost.** A new field in `WorkerHello` (protocol 5).
