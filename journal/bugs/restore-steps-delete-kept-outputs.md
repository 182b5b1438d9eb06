# The manual's steps after a restore deleted kept outputs

A model tester found it at 81d249f5, with a script of this name. The `resume` for a forgotten redo came before the forgotten `amend --no-intermediate`, and 6 of 6 outputs were deleted.

**Cause.** One verb ended two holds, with no question.

**Fix.** One hold covers all that a restore may have forgotten, and only `accept` ends it. [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**Test.** `tests/cli/test_recovery_acceptance.py`, `test_a_forgotten_decision_to_keep_outputs`.
