# `audit` passed small outputs that had rotted, because SQLite had them in memory

Found by a model tester, on real processes.

**How it showed.** A megabyte of the database was zeros for every other reader, and `audit` said that the catalog agrees.

**Cause.** Rows came through the writer's connection and its 16 MiB of cache. So did the second look at a suspect, which could thus acquit a copy that the scrub had found bad.

**Fix.** `Outputs._pages` gives all rows that are to be judged. At the first with bytes of its own it drops the caches of both connections, and the kernel's pages of the database and its log. The scrub does so once a pass.

**A trap.** To open and close the database's file for `posix_fadvise` would drop SQLite's locks. The node keeps one descriptor for as long as the database is open.

**Test.** `test_rot_is_found_under_every_cache` in `tests/storage/test_scrub.py`.

**Cost.** After an audit, and at the start of a pass, the database is read from the disk again. Rot under a page that was cached during a pass is found by the next.
