# A folder's listing had the files of one that looks the same

A model tester found it at 81d249f5. `run 1` had the files of the folder with two spaces.

**Cause.** Folders are listed by a pattern, and patterns ignore what a reader cannot see.

**Fix.** A folder that is spelt exactly has only its own files. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_folder_has_no_files_of_one_that_looks_the_same`.
