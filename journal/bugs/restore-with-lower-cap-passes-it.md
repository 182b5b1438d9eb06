# After a restore under a lowered cap, an absent node's part of the old cap was not counted

Found by a model tester, on real processes: new reads took the disks from 9 to 23 kB, under a cap of 20 kB.

**Cause.** Three shares of the old cap added up to more than the new one, which was taken as proof that the fourth node had none.

**Fix.** A node remembers the total that its share was a part of. That is the cap, or the sum of the recorded shares while it is
larger. [The added node](restore-lends-share-of-node-added-by-the-manual.md) has the design, the test and the cost.

**Rerun.** The script holds, with its trigger and without.
