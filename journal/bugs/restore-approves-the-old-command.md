# A restore did not name a trial's lost `amend`

A model tester found it at 81d249f5, with a script of this name. Approval then ran the old command.

**Cause.** `restore` named the trial's rerun as if somebody had given that redo.

**Fix.** `restore` names the `amend` behind a rerun, and the production is held. [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**Test.** `tests/cli/test_recovery_acceptance.py`, `test_the_restore_names_a_trials_forgotten_amendment`.
