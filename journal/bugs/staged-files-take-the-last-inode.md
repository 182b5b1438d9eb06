# Staged files took every inode, so no output could be stored and none of them was released

Found by a model tester, on real processes, with `mkfs.ext4 -T largefile`.

**How it showed.** With 7,000 inputs of 20 kB on disks of 2 GB, the campaign stopped while most bytes were free.

**Cause.** Nothing looked at the free inodes.

**Fix.** Each rule about the disk's bytes has its twin for inodes. Staged files leave half of them, or as many as the output area could use. A node is full under 512, with the staged files counted as free down to 128. No output takes the last 64.
The leader hears of the smaller room [as for tiny files](tiny-staged-files-stop-dispatch.md), and raises `disk_too_small`.

**Test.** The last of `tests/storage/test_outputs_full_disks.py`.

**Cost.** A disk with few inodes stages half as many files. A file system that reports no inodes has no such limit.
