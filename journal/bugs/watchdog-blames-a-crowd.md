# The watchdog took a crowd for one long turn

A model tester of the fixes found it (`burst-of-listings-interrupts-sound-work`). 150 clients listed 600 campaigns at once, and a sound row was interrupted.

**Cause.** The watchdog measured a whole iteration of the loop, and blamed whichever call was running.

**Fix.** The count starts again whenever the loop runs another task.

**Test.** `tests/coordinator/test_watchdog.py`, `test_a_crowd_of_short_calls_is_no_long_turn`.
