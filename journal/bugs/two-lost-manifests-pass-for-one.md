# Two lost manifests in a row passed for one

A model tester found it on real processes. Once the later had its `.lost`, the cursor left out the earlier too, with no word.

**Cause.** Only the lost manifest's name had told of the one before it.

**Fix.** Each manifest has an empty stub of its name in a folder beside its own. A reading that meets a `.lost` follows the stubs. The error says what a `.lost` with no stub passes over.

**What was weighed, and wrong guesses.** Several earlier numbers in each name would change the documented names, and only move the limit.

**Test.** `tests/storage/export/test_manifests.py`, `test_each_of_several_lost_in_a_row_is_named`.

**Cost.** One more empty file for each manifest. Those of 0.4.0 have none.
