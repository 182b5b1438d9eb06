# A campaign that was held back for its destination kept a drain of the buffer from ending

A model tester found it on real processes. An unrelated campaign with two inputs a task read nothing for as long as that
destination was dead.

**Cause.** A campaign with ready tasks counts as moving until a round finds that it has had no result for too long, as
in [the stop behind a hung task](frozen-behind-hung-task.md). Rounds stopped when nothing ran or was read.

**Fix.** They go on until every campaign with tasks to run is stalled or found hung.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_drain_does_not_wait_for_ever_for_a_campaign_that_may_start_no_task`.
It fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** The others still wait for four of that campaign's run times, and at least 15 s. The tester also saw its stall
alarm advise more workers, which this does not address.
