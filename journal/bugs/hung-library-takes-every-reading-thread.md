# One library's hung mount took the threads that read all others

Found by a model tester, on real processes.

**How it showed.** After 256 abandoned reads on a node, no large file came from a sound library.

**Cause.** All roots shared one pool, and a blocked thread cannot be stopped.

**Fix.** Each root has a pool.

**Test.** `test_a_mount_that_hangs_takes_no_thread_from_another`, in tests/tape/test_commands.py.

**Cost, and what else was considered.** Up to 256 blocked threads for each hung mount.
