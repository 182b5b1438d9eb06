# A failover gave a failing task a new set of tries

Found by a model tester, by reading.

**How it showed.** In the simulator, a task that had failed three times began again from none under a new leader, with no pause. One that killed its workers was never held if leaders changed between the deaths.

**Cause.** Until a failure is [charged](../dispatch.md), it was only in the leader's memory. So were the counts of workers that a task had lost or outlasted.

**Fix.** The record `Suspected` keeps all three. A new leader takes the counts up at once. It takes the failures up when their task fails again, and they are then charged or forgiven with that one.

**What else was considered.** To charge them at the takeover would hold sound tasks for a bad host, since what is known of hosts is still lost. To count `Failed` records would revive failures that had been forgiven.
A task that had had its last try therefore gets one more, like one whose failure had yet to reach the log.

**Tests.** `tests/core/tasks/test_blame_failover.py`. The first guess there was four tries, but there are five with no failover too: the last is an appeal.

**Cost.** Two small rows in the log for each failure or lost attempt, and a stored field.
