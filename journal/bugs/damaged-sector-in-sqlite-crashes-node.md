# A zeroed sector in a node's database ended the node at every start

**How it showed.** A model tester found it. With the second half of a page of rows zeroed, the node died of
`msgspec.ValidationError` a moment after each start.

**Cause.** SQLite reads zeroed cells as rows of NULLs, and only its own errors counted as damage.

**Fix.** Every row and list that is read is checked for its shape, and a wrong one counts as a sign of damage. The rest is as for
[one failed read of the database](passing-read-error-sets-all-outputs-aside.md). A pending file that cannot be settled no
longer ends a start either.

**Test.** In `tests/core/outputs/test_doubts.py`, `a_zeroed_sector_on_each_holder_loses_no_output_that_one_can_read`. The tester's
script now holds, with its trigger and without.

**Cost.** Nothing that we know of.
