# A second header in another case swapped columns

A model tester found it, with a script of this name. With `--skip-unknown`, it passed for an unknown input.

**Cause.** Repeated headers were found by exact text.

**Fix.** Case is ignored, as for the first header.

**Test.** `tests/inputs/test_tables.py`.
