# A database that was rolled back under a running node went unseen, and its outputs passed for safe

Found by a model tester, on real processes.

**How it showed.** An older `outputs/` was copied over that of a running node. After 30 s nothing was degraded, and the loss of one more node lost 22 of 60 outputs.

**Cause.** The node compared only the file's inode. The patrol and the scrub start from the rows, so they cannot miss one.

**Fix.** The writer keeps in memory the sum of the outputs' sizes, and the last row that it added. Each second it drops its cache and compares both with the database. A difference counts as damage, so the node restarts and the leader asks for every output.
A file whose time of change goes back, while the clock does not, counts as replaced. That covers an old database under the present log, whose newest pages would still be right.

**Not chosen.** `PRAGMA data_version` sees nothing unless the `-shm` file is rolled back too. A counter in the database would need a write at the upgrade, on a disk that may be full. The sum alone misses a steady flow of outputs of one size.

**Tests.** The two in `tests/storage/test_scrub.py` about a rollback and an old database.

**Cost.** One small query a second.
