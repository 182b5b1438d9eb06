# A redo of `STEP.shared` with a command that leaves no file killed every leader

**Found** by a model tester, on real processes. A second tester reached the same state through `redo`.

**Cause.** That of [bug-empty-supplier-kills-every-leader.md](empty-supplier-kills-every-leader.md).

**Fix.** The same.

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_copy_that_leaves_no_file_holds_the_step_until_it_is_redone`.
`tests/core/steps/test_shared_files.py`, `test_a_supplier_only_copies`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** No more than there.
