# An output waited five days for tape with no alarm

Found by a model tester, on real processes.

**How it showed.** Two with lower task numbers were slow too.

**Cause.** Only the lowest task was watched, and the clock started again for the next.

**Fix.** Each task has the time at which it first had to wait, and the oldest is named.

**Test.** `test_each_output_has_its_own_clock_for_the_alarm` in tests/core/outputs/test_archiving.py.

**Cost, and what else was considered.** 8 bytes of the leader's memory for each task of a campaign that waits for tape.
