# A leader whose clock was ahead silenced the next one's stall alarms

A model tester found it on real processes. With one clock 30 minutes ahead, the alarm was gone after a failover.

**Cause.** The time of the last decision, by the old leader's clock, was taken from the new leader's.

**Fix.** Decisions from before the term are ignored. The later sweep, which compared such times too, goes by the
campaigns' ids.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_clock_that_was_ahead_does_not_hide_a_stall_from_the_next_leader`.
It fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** None.
