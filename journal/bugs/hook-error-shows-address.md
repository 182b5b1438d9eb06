# A failing command hook showed its secret address to every viewer

A model tester found it on real processes. `wget` printed the address, and the alarm quoted it.

**Cause.** The alarm had the end of the hook's standard error.

**Fix.** The alarm has only the program and its status. What it said goes to the leader's log, with the hook's own words
blanked out.

**Test.** `tests/cli/test_notify.py`, `test_a_hook_that_fails_is_named_and_gets_what_it_missed`, which used to demand
the quotation. It fails on e457525. The tester's script now holds, with its trigger and without.

**Cost.** The cause of a failure is now in the log, and not in `status`.

**On the way.** Blanking alone would not do for the alarm: a script may print a secret that is not among its arguments.
