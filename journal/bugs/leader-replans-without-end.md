# The leader made one plan after another for a queued campaign

A model tester found it at 81d249f5, with a script of this name. It took 12 times the CPU for the same commits.

**Cause.** After a drain the leader thawed first, and planned next. That plan took the reads of a production with one input a task for the drain's, and asked for another drain.

**Fix.** The plan begins before the thaw.

**Test.** `tests/core/recall/test_idle_steps.py`, `test_a_queued_campaign_beside_a_plain_production_is_not_planned_for_without_end`.
