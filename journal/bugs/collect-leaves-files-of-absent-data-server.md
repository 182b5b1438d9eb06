# `collect` leaves the files of an absent data server, and says that they have left

Found by a model tester, on real processes, over WebDAV and `root://`. **It is open.**

**How it shows.** A route leads to an XRootD manager with two data servers on separate disks. One is down for longer than `cms.delay drop` during a `collect`, which exits with 0. When the server returns, 3 of 6 superseded files are back, and a second `collect` has nothing to change. Their tombstones are written, so no manifest says that they stand.

**Cause.** `GridFolder.remove_file` takes the manager's "not found" for removed. The manager says the same of a file that an earlier try removed, that its owner has moved, or that was never written.

**Tried, and not kept: to fail the removal of a file that such a redirector does not show.**

| Case | Without it | With it |
| --- | --- | --- |
| A data server is away, and returns | 3 of 6 files stay | An alarm, and then all 6 go |
| One superseded file was removed by hand | Taken for removed | `collect` exits with 6, and the alarm never ends |
| The order is repeated, as after a failover or a lost answer | It succeeds | It fails for good |

The first two ran on real processes, and the third at a real server with a storage node in the test's process. The clerk takes one batch at a time, so an ordinary failover would stop all of that campaign's later collects, and it would never end. That is worse than files that are left over.

**Considered.** A mark at the site before each removal would tell a repeat, but not a file that was moved or never written. A node could ask each data server to which it was once sent, but it forgets them when it restarts. A cure needs a lasting record of each file's data server, and a way to write one off.

**What a site can do.** With `cms.delay servers 2`, the manager held its clients while one of the two was away. `collect` waited with an alarm, and then removed all six files.

**Test.** `test_a_file_that_is_out_of_sight_does_not_count_as_removed` in tests/storage/export/test_grid_absent_server.py is expected to fail. The test beside it guards the repeat.
