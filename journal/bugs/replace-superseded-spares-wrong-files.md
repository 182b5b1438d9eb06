# A bad file was spared because another task had the same name and bytes at another path

A model tester found it on real processes. With `path = "{task}/{file}"` and a status file that all tasks wrote alike, the fix was refused for good, or the bad file stayed.

**Cause.** Sharers were compared by name and checksum. **Fix.** By whole path: see [the other campaign's file](redo-removes-other-campaigns-file.md). One family with one such template needs no search at all now.

**Test.** `tests/storage/export/test_folder.py`, `test_a_redo_replaces_a_file_that_other_tasks_have_at_other_paths`, which fails on e457525. The tester's script now holds, with its trigger and without.
