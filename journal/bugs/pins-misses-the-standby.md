# `library pins` left out a standby's pins

Found by a model tester, on real processes.

**How it showed.** It said "No pins." while the standby held six files.

**Cause.** It read the first service's folder alone.

**Fix.** It reads every service's that is there, and names those that are not.

**Test.** `test_the_pins_of_a_standby_are_listed_too`, in tests/tape/gateway/test_holds.py.
