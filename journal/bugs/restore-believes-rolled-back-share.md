# After a restore, a rolled-back disk's old share let the buffer pass its cap

**Fixed since.** The largest share among restarted nodes does not count while a node is awaited. Several old disks at once are past the assumptions. [The design](../restores-and-rosters.md) has the options. What follows is the earlier state.

**Was open.** Only if the nodes in reach, two or more, all remember the shares from before a change: each was rolled back, or away for it. The rest is fixed.

**Found** by reading [an earlier fix](restore-lends-share-of-node-added-by-the-manual.md), and then shown on real processes. A node's disk was put back to when it had half of the cap, and another was away for the
restore. The disks held 44 kB under a cap of 40.

**Cause.** The leader added up the shares that the nodes told, and kept the rest of the cap for absent ones. Nothing said whether those shares had been in force together. The disk of a node that had been declared destroyed did the same.

**Fix.** Shares come in editions. A new one begins whenever a share is lowered, a node is declared destroyed, or the catalog is restored, and every node in reach saves it. After a restore only the shares of the latest
edition that is told count. One node's word counts for nothing, and the accounts stay open until the others have had time to connect.

**Why the rest stays.** Nodes that agree on an old edition say just what they would if nothing had changed since. Only giving no share until every node is back would be safe, and that stops the site after the disasters that a restore is for.

**Considered.** Each node could remember all the shares. That wastes less room, but needs the editions too, and a list that grows with the nodes.

**Tests.** In `tests/core/recall/test_sharing_restored.py`, three failed without the fix, and the one after them is expected to fail. At first the main one passed without it: the backup must also have the absent node as drained, or nobody wants its room.

**Rerun.** The disks held 29 kB at most, and 38 in the control. The script of [the first such bug](restore-exceeds-the-cap.md) holds too.

**Cost.** Two stored fields, and one in a record and in each share's order. Each lowered share costs every node a message and an fsync. After a restore, nothing is read while only one node of several has been heard, when nothing could commit either.
The share of a node that missed the last edition stays unused while any node is away, until `node destroyed`.

A model tester then filled a node's disk during a change of shares. The edition is not saved again until the next change, so after a restore that node counts as outdated, and its share stays unused while another is away.
That errs on the side of the cap, and is the known issue of a share that is remembered from before the last change.
