# `--fetch --delete` flushed nothing on a FUSE file system

A model tester found it on real processes. After a power cut, 20 of 20 files were gone.

**Cause.** Linux does not pass `syncfs` on to a FUSE server.

**Fix.** Each file and folder gets [its own `fsync`](fetch-misses-lost-write-and-deletes.md).

**Test.** `tests/client/test_fetching.py`, `test_each_file_and_folder_is_flushed_and_the_files_read_back`.

**Cost.** As for that fix.
