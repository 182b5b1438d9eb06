# One failed fsync of a hot file's new copy stopped a drain or a campaign, and a restart forgot it

A model tester found it on real processes, in three forms. All follow from [the rule that a spare waits for an fsync](move-trades-durable-copy-for-unsynced.md).

**How it showed.** A node with a hot file was drained or restarted, and one fsync of the new copy failed. The drain never ended, with no alarm. After the restart both copies kept their room, and a campaign that needed it stopped at 10 of 11 tasks. With a real failed write-back (ext4 on a thin loop device) and then `down` and `up`, the bad copy became `ok`, and the only good one was deleted.

**Cause.** The node kept such a copy and never confirmed it, so the spare waited until the file's last reader, which might need the spare's room. The mark was only in memory. A restart checked the copy through the page cache, which keeps refused pages as clean, and the next fsync succeeded.

**Fix.** A node that is asked to fsync a copy, and cannot, says so. If the spare is still within reach, the leader gives that copy up, and the spare counts again. An only copy is served as before. A restart drops the cached pages of each copy that is not `ok` before it checks it, and never confirms one that it could not read.

**Siblings, by reading.** The failure was not noted if it came while the copy was leaving, or after a second fsync beside it had succeeded. It is now always noted, and a copy has one fsync at a time.

**What went wrong first.** With that alone, a disk that refused every fsync got the file ten times a second, since a move counted as a success once the new copy was whole. The pause between moves now starts afresh only when an old copy has gone.
And a move went to the emptiest node every time, so one that passed its probes and failed every such fsync kept the drain waiting. It now goes to the one that has failed least (`test_a_move_passes_over_a_node_that_can_fsync_no_copy`).

**The fix made two bugs.** At first the node removed the copy itself. A second model tester made its folder read-only: the copy was no longer served, the leader never heard of an unlink, and every reader failed beside a good spare.
It also lost the spare's disk during a slow fsync, and the node removed the last copy. Only the leader may judge a delete, as everywhere else. `tests/core/buffer/test_moves.py` has both cases.
The first cure gave the copy up as a read that had not ended, which a node keeps if it is whole. Its tests passed, and only the rerun of the first script showed that the copy stayed.
A third model tester then failed the folder's fsync. Copies were neither confirmed nor refused, and the leader asks only once, so the drain waited. They are now refused too (`test_a_copy_whose_folder_cannot_be_fsynced_is_refused_too`).

**Tests.** In `tests/storage/test_buffer_moves.py`, the tests of a failed fsync and of a restart. `tests/core/buffer/test_moves.py` has the pace. Each failed without its fix. The three scripts hold, and so do their controls.

**Cost.** A restart reads small copies from the disk, as after a reboot. If the spare is lost just as the other copy is removed, the file is recalled.
