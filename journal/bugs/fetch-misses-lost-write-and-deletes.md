# `--fetch --delete` deleted outputs whose fetched files the disk had refused

A model tester found it on real processes. 33 of 200 files were wrong on the disk.

**Cause.** A fetch relied on one `syncfs` at its end. Linux tells a new descriptor of no error that another has heard of, and no new file was read back.

**Fix.** Each fetched file passes `streams.read_back`, which flushes it, drops its pages and reads it from the disk. Each folder is flushed too.

**Test.** `tests/client/test_fetching.py`, `test_each_file_and_folder_is_flushed_and_the_files_read_back`.

**Cost.** A fetch reads all that it wrote once more. The `syncfs` stays, so that the flushes find little to do.
