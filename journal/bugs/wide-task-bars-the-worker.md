# A task that needed all cores kept a worker idle for as long as one other task ran

A model tester found it on real processes. Seven of eight cores stood idle, and a campaign of short tasks committed
nothing.

**Cause.** A worker was kept for the most urgent task that did not fit, with no bound.

**Fix.** It is still kept, and meanwhile takes tasks that should end before there is room. A running attempt is
expected to take the typical time, or as long again as it has overrun that.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_worker_that_is_kept_for_a_wide_task_runs_those_that_end_in_time`.
It fails without the fix. The test after it checks that the wide task is not starved. The tester's script now holds,
with its trigger and without.

**Cost.** A wide task can start later, if an expectation was wrong. Tasks as long as the one in the way still wait.
