# The printed cure of `outputs_spared` deleted kept outputs

A model tester found it at 81d249f5, with a script of this name. The cure left the forgotten `amend` out, and its `resume` deleted 6 of 6 outputs.

**Cause.** `resume` neither counted nor asked.

**Fix.** One hold covers all that a restore may have forgotten, and only `accept` ends it. It counts the outputs that will go, and asks. [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**Test.** `tests/cli/test_recovery_acceptance.py`, `test_a_forgotten_decision_to_keep_outputs`.
