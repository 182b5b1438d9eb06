# A restore undid a lowered cap

A model tester found it at 81d249f5, with a script of this name. The buffer then held 540 kB under a cap that was set to 300 kB.

**Cause.** Only the log had the cap. The leader took the greater of the restored cap and the nodes' last total.

**Fix.** Nodes are told the latest `cap` and its time. A lower cap that is later than the backup's becomes the cap. The first fix went by the total of the nodes' shares. A model tester showed that this stays high while the buffer is full, which is when a cap is lowered (`restore-lifts-a-cap-lowered-while-full`). [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**A slip in that fix.** The cap became the fourth field of `Sharing`, and the file of 0.5.0 has another there. Such a node forgot its share, and could not join. A slow test of stored formats found it. `tests/storage/test_last_share_of_old_release.py` now does so at once.

**Test.** `tests/core/peers/test_shares_restored.py`, `test_a_restore_keeps_a_cap_that_was_lowered_later_though_the_buffer_was_full`.
