# Indexes and tasks of members from format 4 could not be read

A model found it by reading the change that added editions, before any release had that. A model tester then showed it on a real upgrade, in which each leader died as it handed out such a task.

**Cause.** The edition was added as a column of the index and as a cell's first line, and older data has neither.

**Fix.** Both count as edition 0. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_index_bundle.py`, `test_a_tasks_members_are_read_also_as_format_4_stored_them`, and `tests/formats/test_bundles.py`, which opens a cluster and a backup of 81d249f5.
