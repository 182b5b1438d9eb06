# A staged copy was served on after its entry had gained a checksum that it did not have

Two model testers found it on real processes, one with `correct` and one with `add`. Tasks committed on wrong bytes, and neither `audit` nor `outdated` knew.

**Cause.** A gained checksum was a move, which voids no copy. A copy is checked against the inventory only as it arrives.

**Fix.** To `correct`, a gained checksum is a new content, since nothing shows that what was read had it: tasks start anew and outputs are outdated.
With `add`, the row goes into the correction's record with the column `gained`. That raises the floor of the file's copies, for the next leader and workers' caches too, and attempts that have not started are taken back. Claims, running attempts and outputs stay.
So `Files` now has two floors, one for copies and one for contents. Restarting the tasks for `add` too was rejected: it does not ask, and checksums for a whole archive would end every running attempt.

**Cost.** Staged files that gain a checksum are read from tape again, even if they were right: at most one buffer. Comparing with the node's own sum would save that, and needs the sum in every listing of copies. `correct` with a listing that newly has checksums outdates all its outputs, after asking.

**On the way.** The first test passed emptily, as did a check in `test_corrections.py`: a simulated run forgets its inputs once it has started. Both now note them beforehand.

**Left.** After `add`, nothing checks what was made earlier, since no sum of an input is recorded.

**Test.** `tests/core/campaigns/test_corrections_of_staged_files.py` and `tests/inputs/test_inventory_repacks.py`. The scripts hold, with their triggers and without.

**Later.** `add` now gives an entry its first checksum only with `--unchanged`: see [inventories-that-ask](../inventories-that-ask.md).
