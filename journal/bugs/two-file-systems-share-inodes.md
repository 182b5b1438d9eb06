# With two file systems under the root, files left the list and stayed online

A model tester showed this on real processes. It came from the fixes in `657ace41`.

**Cause.** Equal inode numbers were taken for two names of one file.

**Fix.** The number only finds candidates. The disk is asked whether they are the same file. [One deleter for each copy](../one-deleter-for-each-copy.md#four-guesses-that-passed-for-facts) has the design.

**Test.** `tests/tape/test_online_files.py::test_files_with_one_inode_number_are_each_released`.
