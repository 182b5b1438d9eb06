# After a restore the room of an absent node that was added since the backup was lent to the others

A model tester found it on real processes: 46 kB on the disks, under a cap of 40 kB.

Another tester found [the same bug](restore-exceeds-cap-with-added-node.md). The cause, the fix, the tests and the
cost are given there.

**Rerun.** This script holds, with its trigger and without: at most 37 kB on the disks.
