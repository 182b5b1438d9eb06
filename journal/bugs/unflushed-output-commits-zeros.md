# An output that the worker's disk had refused committed with zeros in its place

**Found.** By a model tester. On a full thin pool, 13.6 of an output's 30 MB were zeros, under a
good SHA-256.

**Cause.** The kernel reports a failed write-back only to a flush, and nothing flushed.

**Fix.** Each file of the output is flushed before it is hashed. Inputs could turn to zeros in the
same way, so each is asked for its write errors after the command, with a `sync_file_range` that
writes nothing. Either error is the worker's own trouble.

**Test.** `tests/worker/test_wrong_bytes.py`,
`test_an_output_that_the_disk_has_refused_is_not_stored`. The check of inputs has no test of its
own. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** Every output now reaches the scratch disk. With the real warden and storage in memory, on
ext4 on a shared virtual disk, a tiny task went from 15 or 17 ms to 16 or 18, and one that writes
200 MB from 0.88 s to 1.03 s (two runs each). A slow scratch disk will cost more.

**On the way.** Flushing only after long runs was rejected: under pressure the kernel writes and
drops pages at any time. The cheaper `sync_file_range` does not reach through overlayfs, so it is
not used for outputs, and sees nothing of inputs there. A command's own temporary files are
[checked in another way](lost-temporary-writes.md).
