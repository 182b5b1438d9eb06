# A further column of inputs was missed if the campaign had a `path`

A model tester found it on real processes. Each task committed without its dark frame.

**Cause.** The template was applied to the column `file` alone. **Fix.** [The other columns](r15-sparse-column-is-dropped.md) are looked up both as they stand and through the template.

**Test.** `tests/inputs/test_tables.py`, `test_a_further_column_of_bare_names_is_found_through_the_path`, which fails on e457525. The tester's script now holds, with its trigger and without.
