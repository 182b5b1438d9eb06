# When the last worker was stopped, the alarm blamed its tasks

Found by a model tester, on real processes.

**How it showed.** `tasks_outlast_workers` advised abandoning tasks that had run for 5 s. Nothing said that the pool was empty.

**Cause.** "No worker has more time than that" is also true of no worker at all, and came first.

**Fix.** With no worker, `why` and `campaign_stalled` say so. The other alarm then stands only for a task that has outlasted two workers.

**Test.** `tests/core/views/test_awaited.py`: `the_last_worker_that_leaves_in_good_order_does_not_put_the_blame_on_its_tasks`.

**Cost, and what else was considered.** To drop that alarm whenever the pool is empty would have cleared and raised it between any two pilots.
