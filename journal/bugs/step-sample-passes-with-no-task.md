# A step's trial that had no task to run exited 0

**Found** by a model tester, on real processes. With its parent held, it said that 0 of 0 tasks worked, and
stayed alive.

**Cause.** The test was only that all tasks had committed.

**Fix.** A trial passes only with at least one task, and one that has not ended is cancelled.

**Test.** `tests/core/campaigns/test_reach.py`, `test_a_trial_that_had_no_task_to_run_has_not_passed`. It
fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
