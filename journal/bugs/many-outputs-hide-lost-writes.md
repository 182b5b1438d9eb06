# An output of many files hid the loss of a temporary file's writes

**Found** by a model tester, in [the fix for temporary files](lost-temporary-writes.md). A thin disk lost part of a 10 MB file, which was then split into 1,000 outputs. 5.9 MB of zeros committed.

**Cause.** The file system was asked for its errors only if the command had dirtied more than its output, with 16 KiB allowed for each file. A sparse or linked output widened that further.

**Fix.** The allowance for each file is gone. And the worker asks whenever anything was made in the working folder, which is also `TMPDIR`, however small. The folder's time of change
tells, even if the file is gone. It is set back before the command, since the clock is coarse.

**Test.** `tests/worker/test_lost_writes.py`: four cases, which failed before the fix. One is the small file that was expected to fail.

**Rerun.** The script and its control hold: the first attempt fails with "No space left on device", and the second commits no zeros.

**Cost.** A task with a tiny temporary file now waits for `syncfs`: 61 and 68 ms against 24 and 33 ms, in two rounds' medians of 15 tasks, on a shared ext4 disk at a load of 95.
It [takes longer](../cost-of-the-workers-guards.md) when neighbours have much unwritten. An output of many files may wait too.

**On the way.** No way was found to drop the threshold for files elsewhere. `fsync` and `sync_file_range` report on one file only, and fanotify's error events and a volatile overlay,
whose `syncfs` only asks, need privileges. These were reasoned about, not tried. Asking after every task would make those that write only their output wait for their neighbours.
