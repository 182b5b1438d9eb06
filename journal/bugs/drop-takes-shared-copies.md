# `drop` on `STEP.shared` removed copies that the step had yet to read

**Found** by a model tester, on real processes. The step stopped, and `wait` ran into its timeout.

**Cause.** Delivery dropped at once unless a step was among the campaign's readers, and a supplier's step is
not.

**Fix.** `amend` refuses `--drop` and `--intermediate` for a supplier. Delivery never drops a supplier's
outputs, which covers settings that are stored.

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_supplier_only_copies`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
