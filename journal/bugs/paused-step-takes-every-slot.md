# Attempts that waited to store outputs for a paused step kept every slot

A model tester found it on real processes. An unrelated campaign's one task never started.

**Cause.** Such attempts gave their slots up only for their own step, and a paused one wants none.

**Fix.** They give way to any campaign of their pools that has tasks to run and none started.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_attempts_that_wait_to_store_give_their_slots_to_any_campaign`. It
fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** Their work is done again.
