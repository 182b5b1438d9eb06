# A follower ended when the log dropped an entry that it had applied

A model tester found it on real processes. The leader came back on an empty disk, and the log rightly dropped an entry
that a paused follower had applied.

**Cause.** `Log.follow` raises `Lost` there, and `Coordinator.take_part` did not catch it.

**Fix.** It throws its catalog away and reads the log again, as a deposed leader does.

**Test.** `tests/coordinator/test_troubles.py`, `test_a_follower_of_a_dropped_entry_reads_the_log_again`. It fails on
e457525. The tester's script now holds, with its trigger and without.

**Cost.** None.
