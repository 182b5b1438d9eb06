# Two paths of one fetch were one file, and both outputs were deleted as verified

A model tester found it on real processes. The script used a linked folder; a disk that ignores case does the same.

**Cause.** Clashes were found by comparing text. **Fix.** That of [two fetches](two-fetches-lose-outputs.md). The exclusive create does nothing under `--overwrite`, which is why there is a last check. A file whose inode or
time has changed is hashed again and not failed outright, since some disks make inode numbers up. The last flush now covers each disk that a link led to.

**Test.** `tests/client/test_fetching.py`, `test_two_paths_that_are_one_file_are_not_both_verified`, which fails on e457525. The tester's script now holds, with its trigger and without.
