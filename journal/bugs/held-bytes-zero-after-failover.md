# A new leader took held tasks to keep no buffer

**Found** by a model tester, on real processes. `status` and the alarm said "0 B" of 200 kB. The budgets read the same figure.

**Cause.** Held tasks were weighed when their states changed, and in rounds, which come only while something is in motion.

**Fix.** `TaskQueues` also weighs them when it scans a campaign, and when one of their inputs arrives or returns.

**Test.** `tests/core/test_scheduler_faults.py`, `test_a_new_leader_knows_what_held_tasks_keep_though_nothing_runs`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** One more weighing in a step in which such a file arrives.

**On the way.** A first test held running tasks by a record. Rounds went on there, so it passed without the fix.
