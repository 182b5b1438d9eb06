# A table of folders lost its column `dataset`

A model tester found it at 81d249f5. Tasks got another dataset, with no word.

**Cause.** Such a table was taken for a remainder, of which only the names count.

**Fix.** The column is refused, and so is one for a placeholder. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/cli/test_folders.py`, `test_a_table_of_folders_cannot_name_datasets`.
