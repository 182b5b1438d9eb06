# A redo for a step that read `STEP.shared` killed each leader in turn

**Found** by a model tester, on real processes. With more shared files than the other campaign had tasks, the
redo's keys were out of range.

**Cause.** That of
[bug-suppliers-step-redo-replaces-other-output.md](suppliers-step-redo-replaces-other-output.md).

**Fix.** The same.

**Test.** `tests/core/steps/test_shared_files.py`, `test_no_step_reads_a_supplier`.
`tests/core/campaigns/test_redo_stored.py`,
`test_a_step_on_a_supplier_has_its_inputs_made_again_by_that_supplier`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** No more than there.
