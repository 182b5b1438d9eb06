# Two fetches into one folder overwrote each other, and both deleted their outputs

A model tester found it on real processes. Both said "all verified".

**Cause.** A fetch looked for a file before the download, and renamed over whatever was there after it. **Fix.** Without `--overwrite` it takes the name with an exclusive create, and compares if another was first.
A hard link, as suggested, would fail on exFAT and many shares, where a fetch works today, and `RENAME_NOREPLACE` on NFS. At the end each file is checked to be still the one that was verified.

**Cost.** Three more system calls a file, and its path in memory. A kill between the create and the rename leaves an empty file, which the next fetch names.

**Test.** `tests/client/test_fetching.py`, `test_a_file_that_appears_during_the_download_is_kept`, which fails on e457525. The tester's script now holds, with its trigger and without.
