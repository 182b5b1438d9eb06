# A stage was excused for an SQLite output that it had changed

Found by a model tester, on real processes.

**How it showed.** 11 of 300 rows committed.

**Cause.** A file under a reader's lock was spared for good.

**Fix.** [An output no longer is](read-write-output-before-head-commits-empty.md).

**Test.** The scripts with `SELECTS` in `tests/worker/test_roles.py`.
