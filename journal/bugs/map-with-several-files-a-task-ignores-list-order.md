# `map` sorted a list of files before it grouped them

A model tester found it at 81d249f5. The results were those of other pairs than the list gave.

**Cause.** Grouping always went by name.

**Fix.** Whole names keep their order, unless `group_by` is given. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_map_groups_files_in_the_order_of_its_list`.
