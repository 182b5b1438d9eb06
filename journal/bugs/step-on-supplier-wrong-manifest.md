# The manifest of a step that read `STEP.shared` named another campaign's files

**Found** by a model tester, on real processes. `inputs` had a raw file of the other production.

**Cause.** That of
[bug-suppliers-step-redo-replaces-other-output.md](suppliers-step-redo-replaces-other-output.md).

**Fix.** The same.

**Test.** `tests/core/steps/test_shared_files.py`, `test_no_step_reads_a_supplier`.
`tests/core/campaigns/test_redo_stored.py`,
`test_a_step_on_a_supplier_has_its_inputs_made_again_by_that_supplier`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** No more than there.
