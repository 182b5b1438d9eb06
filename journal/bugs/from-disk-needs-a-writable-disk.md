# `backup --from-disk` failed on a disk that was mounted read-only

Found by a model tester, on real processes.

**How it showed.** "consensus/lock: Read-only file system", on just the kind of disk that the command is for.

**Cause.** The lock's file was opened for appending.

**Fix.** A reader opens it to read, and takes a shared lock.

**Test.** `test_a_read_only_disk_gives_a_backup` in `tests/consensus/test_segments.py`. The script holds, with its trigger and without.

**Cost.** None.
