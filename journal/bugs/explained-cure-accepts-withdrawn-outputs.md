# The printed cure of `redo_unfinished` called withdrawn outputs good

A model tester found it at 81d249f5, with a script of this name. The guide said that the alarm's command gives the redo again. That command was `resume`.

**Cause.** Two troubles shared one kind of alarm.

**Fix.** A restore has its own alarm, whose command asks. [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**Test.** `tests/cli/test_recovery_acceptance.py`, `test_a_forgotten_mended_release`.
