# After a restore, the redo ran the bad release

A model tester found it at 81d249f5, with a script of this name. The manual gave the `redo` again before its `amend`.

**Cause.** The manual ordered forgotten commands by their kind.

**Fix.** The manual, the alarm and `restore` all say: in their first order. The acceptance names the revision that will run. [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**Test.** `tests/cli/test_recovery_acceptance.py`, `test_a_forgotten_mended_release`.
