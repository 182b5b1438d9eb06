# The only node that could stage a running campaign's files was let drain

A model tester found it on real processes. The campaign then no longer fitted, until the drain was undone.

**Cause.** The review took the largest share from the split before the drain.

**Fix.** It goes by the most that any other node may stage, so the drain is refused.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_the_one_node_that_can_stage_a_wanted_file_is_not_drained`. It fails
without the fix. The tester's script now holds, with its trigger and without.

**Cost.** None.
