# Staged files far smaller than a block made their nodes call themselves full, for good

Found by a model tester, on real processes and ext4 images.

**How it showed.** With 15,000 inputs of 100 bytes on disks of 300 MB, dispatch stopped, so nothing released them. Inputs of 4,096 bytes took the same blocks, and ran.

**Cause.** Staged files count as free, but by the sum of their sizes, while the free space had fallen by whole blocks. The same sum bounded staging, so they could also take the room that is kept for outputs.

**Fix.** `storage/footprint.py` counts what the copies take in blocks and [inodes](staged-files-take-the-last-inode.md), for both rules. The leader still reckons in sizes. So once nine tenths of either are taken, the node tells it the room that files like the present ones would have.

**Not chosen.** To tell that estimate always. One empty file in the buffer would make it nothing.

**Test.** The last of `tests/storage/test_outputs_full_disks.py`.

**Cost.** On such a disk the leader can order more tiny files than fit. The node refuses those, and they are read again.
