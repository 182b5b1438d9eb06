# A task name that was not UTF-8 ended every leader

A model tester found it on real processes. It was accepted over HTTP, and each leader died when it assigned the task.

**Cause.** Arrow reads Parquet's text without decoding it, and Polars trusts Arrow.

**Fix.** Every table that is read from an upload is validated, inventories too, and columns of other types than text and
numbers are refused. Names that are stored already are decoded with escapes (`bulk.Texts`), so such a catalog goes on.

**Test.** `tests/coordinator/test_bounds.py`, `test_a_submission_past_a_limit_is_refused`,
`test_an_inventory_that_is_not_utf8_is_refused` and `test_stored_names_that_are_not_utf8_can_be_read`. It fails on
e457525. The tester's script now holds, with its trigger and without.

**Cost.** One more pass over an upload's text.
