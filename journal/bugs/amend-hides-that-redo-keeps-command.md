# An `amend` with a setting and a command did not say that running redos keep their command

**Found** by a model tester, on real processes. The redo took the setting, and committed with the bad command.

**Cause.** The note was left out whenever a setting or a destination was given, as those do reach redos.

**Fix.** It is added whenever a command or a priority is given.

**Test.** `tests/cli/test_dashes.py`, `test_an_amendment_tells_its_command_and_that_redos_keep_theirs`.
It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
