# A task with no retry left stayed open for hours after a campaign with a long estimate

A model tester found it on real processes. It was neither held nor run, and `wait` hung.

**Cause.** As in [the stopped rounds](long-estimate-stops-rounds.md), which has the fix.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_task_out_of_retries_is_held_at_once_whatever_the_estimates`. It
fails without the fix. The tester's script now holds, with its trigger and without.
