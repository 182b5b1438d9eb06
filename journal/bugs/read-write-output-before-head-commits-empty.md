# A stage was excused for an output that it had open for reading too

**Ended.** A stage's files are no longer watched: [only a plain filter may lose its reader](../cut-outputs.md).

Found by a model tester, on real processes.

**How it showed.** `reco OUT | head` committed an empty file that was opened with `w+`, and an SQLite database with 11 of 300 rows.

**Cause.** Such a file counted only if it had bytes, and never under a reader's lock. Both excuses were made for programs that only read a database.

**Fix.** Neither holds for an output that the stage has made or changed, except for SQLite's `-shm` and `-wal`, which a reader makes too.

**Test.** The scripts with `3<>` and with `SELECTS` in `tests/worker/test_roles.py`.

**Cost, and what else was considered.** In the working folder both excuses stay, since a stage may keep a scratch database there.
