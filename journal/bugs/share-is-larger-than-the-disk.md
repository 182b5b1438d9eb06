# A node took a share that its disk could not hold, and no alarm named the disk

A model found it by reading, after [reads that filled the disk](recalls-fill-the-disk-and-stop-dispatch.md) were fixed. The leader went on ordering reads that the node refused, and a task that could never fit was accepted.

**Cause.** A node offered `buffer_bytes`, whatever its disk had, and kept its measurements to itself.

**Fix.** It offers no more than the size of its disk, so the others get the rest of the cap, and `submit` refuses what cannot fit. While the room on the disk is under its share, it tells the leader, which orders no more than that and raises `disk_too_small`. The offer does not go by free room: a disk that happened to be full at the start would have had no share until the next.

**Test.** `tests/storage/test_buffer_moves.py`, `test_a_node_offers_no_more_buffer_than_its_disk_holds`, and the last test of `tests/core/buffer/test_moves.py`.

**Cost.** A new message, once a second at most from a node that is short of room. Nodes that share one disk each count all of it.
