# One space at the end of a Parquet cell split a task, or a dataset, in two

A model tester found it on real processes. Each half committed with some of the inputs.

**Cause.** The quick test for names that need tidying missed a single space at either end, which text tables never have by then. **Fix.** It has that case. It cost nothing.

**Test.** `tests/inputs/test_tables.py`, `test_one_space_at_the_end_of_a_parquet_cell_makes_no_other_name`, which fails on e457525. The tester's script now holds, with its trigger and without.
