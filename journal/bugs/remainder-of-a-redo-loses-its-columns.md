# The remainder of a redo lost its task table's columns

A model found it by reading, and showed it on a cluster. `outputs REDO --remainder` had neither the kept columns nor `dataset`. Its tasks would then have gone by the inventory's datasets, in silence.

**Cause.** A redo's task list has only names, files and each task's row in the root. The manifest looked for columns in that list. For the same reason, a redo's manifest named bundles in place of their members.

**Fix.** A redo's books take the columns from the root's list.

**Test.** `tests/cli/test_campaigns_remainders.py`, `test_that_of_a_redo_has_the_columns_and_marks_of_its_root`.
