# A redo of one's own `STEP.shared` superseded another owner's outputs

**Found** by a model tester, on real processes. A redo of the step itself was refused, and this one was not.

**Cause.** The check of owners walked up from the named step, and a supplier is no step.

**Fix.** The walk starts at the supplier's step. It is made again under the lock of redos, and `outputs
--delete` now takes that lock, so inputs cannot go between the check and the redo.

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_suppliers_redo_makes_nothing_of_another_owner_again`. It
fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A delete waits for a redo that is being worked out.

**On the way.** Checking the owner of every selected part would be wrong: a redo rightly reaches other owners'
steps below it.
