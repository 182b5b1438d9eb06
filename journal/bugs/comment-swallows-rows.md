# A comment with an open quote swallowed the rows below it

A model tester found it on real processes. An inventory had 2 of its 6 files, and a task committed with one of its two inputs.

**Cause.** The parser joined the comment and those rows into one ragged row, which was skipped for its `#`. **Fix.** A ragged row that spans lines is refused, with its line. Taking comments out before parsing would
have let the file pass, but needs a pass of our own over every byte, compressed or not. **Cost.** Such a comment has to be changed.

**Test.** `tests/inputs/test_tables.py`, `test_a_comment_with_an_open_quote_swallows_no_row`, which fails on e457525. The tester's script now holds, with its trigger and without.
