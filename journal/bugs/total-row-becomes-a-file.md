# The total under a listing became a file

Found by a model tester, on real processes.

**How it showed.** `du -cb` gave a file called `total`, whose task was held for ever.

**Cause.** Since a row needs only a name and a size, nothing told a total.

**Fix.** A row with no `/` and no position is refused if it is called a total, or if it is the only such row and adds up the others.

**Test.** `test_a_total_is_no_file` in tests/inputs/test_slips.py.

**Cost, and what else was considered.** The sum alone would miss the several totals of `xargs wc -c`, and the name alone other languages.
