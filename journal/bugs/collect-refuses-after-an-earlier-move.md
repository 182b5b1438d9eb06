# `collect` refused sound successors of a step that had once had another folder

Found by a model tester, on real processes.

**How it showed.** It said that they were not delivered.

**Cause.** `ONCE_DELIVERED` was read as "in the folder that was left", though any second delivery sets it.

**Fix.** For the destination itself `LISTED` tells, and for a route [its own note](folder-left-under-04-collects-last-version.md).

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_folder_that_was_left_before_the_successors_came_keeps_nothing`.

**Cost, and what else was considered.** Reusing that flag saved a stored field, and was wrong both ways.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
