# XRootD's move and rclone could replace a delivered file

A model found it by reading the manual against the changelog. With one write held back at a real server, it landed on the file that a second had delivered.

**Cause.** At XRootD only plain paths took the lock. Elsewhere a late move brings the same bytes, but as a new file, which need not be on tape. At rclone nothing fenced a small `PUT`.

**Fix.** Every path takes the lock where the server's move replaces. For rclone see [the cut upload](cut-upload-removes-delivered-file.md).

**Test.** `tests/storage/export/test_grid.py`, `test_a_late_move_replaces_nothing`; `test_bucket_in_place.py`, `test_a_late_write_replaces_nothing`.

**Cost.** The lock's calls for each file, which [were measured](../routes-and-locks.md#a-resident-client) for plain paths.

## At a redirector

One with no common name space has no lock. Four ways were tried with a real `cmsd` and two data servers, over `davs://` and `roots://`. For 16 files, one holder's move was held back until the other had tried to deliver.

| way | replaced | a further file from the late move | seconds for a file in a new folder |
| --- | --- | --- | --- |
| none | 6 | 10 | 15 to 17 |
| the lock, on each data server | 0 | 8, and for 6 more the second holder could not break the lock | 27 to 33 |
| both rename their checked drafts to one name | 0 | 8 | 21 to 23 |
| **each renames its checked draft to a name that the other knows, and removes the other's** | 0 | 0 | 25 to 28 |

The last was chosen. Only then does a node look that the path is free, so of two moves the later has lost its draft or has seen the file.
A fixed name had been rejected, since a late upload could cut such a draft. But only a rename leads to this one.

**Test.** `test_a_late_move_at_a_redirector_leaves_the_delivered_file_alone`. As an expected failure it wrote the rival's file straight to the disk, which no fix could pass. The rival is now a real delivery.

**Cost.** A move and a removal for each file, and by default `cmsd` takes 5 s for each name that it lacks. If two holders oust each other, the output is tried again.
That was staged at a real XRootD, over both protocols: both moves raise, no file or draft is left, and the next try delivers.
Only the nodes that an order names are ousted: the holders, and [those that have been](drained-holders-late-move-replaces-file.md).
