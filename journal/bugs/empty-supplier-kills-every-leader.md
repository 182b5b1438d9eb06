# An output of `STEP.shared` with no file killed every leader, again after each restart

**Found** by a model tester, on real processes. After `amend merge.shared -- cp {input} copy`, each leader
died of an `IndexError` when it started a task of the step.

**Cause.** The feeder took the first file of the supplier's output, whatever it was. The supplier allows empty
outputs, since a shared file may be empty, and its owner could give it any command.

**Fix.** `SharedFiles` takes only a file named `copy` that has the inventory's size. Any other output counts
as a missing copy: the step is `held`, and `why` names the redo. So a catalog that has such an output opens,
and can be mended. `amend` and `redo` refuse another command for a supplier, and its redo always runs the
standard one.

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_copy_that_leaves_no_file_holds_the_step_until_it_is_redone`.
`tests/core/steps/test_shared_files.py`, `test_a_supplier_only_copies`. It fails on e457525.

**Rerun.** The script holds, and so does its control; the amendment is now refused. A cluster that e457525 had
left in this state was also started with the new program: the step was held, and ended after the redo that
`why` named.

**Cost.** A supplier can no longer be made to transform a file.

**On the way.** Refusing every setting was considered. `--env PATH=...` stays, as it is the cure for a worker
that lacks `cp`; the test uses it to get an empty output, which shows that the refusal alone would not have
been enough.
