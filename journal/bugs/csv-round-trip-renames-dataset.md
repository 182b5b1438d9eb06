# A table of files, written as CSV and given back, renamed the dataset `-20C`

A model tester found it on real processes. A campaign then ended without those files.

**Cause.** The quote that keeps a spreadsheet from running a cell was never taken off. **Fix.** A table that is meant to be read back is refused as CSV if it has such a name, or one with a space at either end, as a
remainder was. Taking the quote off on reading would have changed names that really have one. **Cost.** Those tables have to be Parquet.

**Test.** `tests/inputs/test_tables.py`, `test_a_csv_that_would_be_read_back_otherwise_is_refused`, which fails on e457525. The tester's script now holds, with its trigger and without.
