# XRootD's move and rclone could replace a delivered file

A model found it by reading the manual against the changelog. With one write held back at a real server, it landed on the file that a second had delivered.

**Cause.** At XRootD only plain paths took the lock. Elsewhere a late move brings the same bytes, but as a new file, which need not be on tape. At rclone nothing fenced a small `PUT`.

**Fix.** Every path takes the lock where the server's move replaces. For rclone see [the cut upload](cut-upload-removes-delivered-file.md).

**Test.** `tests/storage/export/test_grid.py`, `test_a_late_move_replaces_nothing`; `test_bucket_in_place.py`, `test_a_late_write_replaces_nothing`.

**Cost.** The lock's calls for each file, which [were measured](../routes-and-locks.md#a-resident-client) for plain paths. **Open:** a redirector with no common name space has no lock, so a late move there can still bring the same bytes again.

**Also weighed.** Whoever counts a file could first remove the other holder's draft, as at rclone. But a redirector's listing need not show it, and a draft with a fixed name could be cut by its own node's late upload between its check and its move. That would risk wrong bytes to spare a write of right ones.
