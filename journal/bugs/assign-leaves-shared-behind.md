# `assign STEP` left `STEP.shared` with the old owner

**Found** by a model tester, on real processes. She could supersede all outputs of his step through it, and he
could not steer it.

**Cause.** A supplier had an owner of its own.

**Fix.** `Catalog.owner_of` goes by the step, for rights, `status` and `token list`; a stored owner of a
supplier is ignored. `assign` of a supplier to anyone else is refused. As a sibling, `cancel` of a step now
cancels its unfinished supplier.

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_supplier_belongs_to_whoever_owns_its_step`.
`tests/core/steps/test_shared_files.py`, `test_a_supplier_is_cancelled_with_its_step`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
