# A second header with its optional columns in another order was taken for a repeat

A model tester found it on real processes. Of two listings joined with `cat`, the second's owners became its datasets.

**Cause.** Only the required columns were compared. **Fix.** If those match and any other does not, the table is refused. It cost nothing.

**Test.** `tests/inputs/test_tables.py`, `test_a_second_header_with_other_columns_is_refused`, which fails on e457525. The tester's script now holds, with its trigger and without.
