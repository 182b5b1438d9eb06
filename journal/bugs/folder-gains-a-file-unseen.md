# A redo left out a file that its folder had gained

A model tester found it at 81d249f5. It counted 2 of 3 files, with no alarm.

**Cause.** A task keeps the files of its submission.

**Fix.** That redo is refused. Tasks that have not run yet still read the earlier files. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/cli/test_folders.py`, `test_a_redo_is_refused_for_a_folder_that_has_gained_a_file`.
