# After a restore, the room of a node that was away was lent to the others

A model tester found it on real processes. A node's share had grown since the backup, and it was down for the restore.
The disks then held 48 kB under a cap of 40.

**Cause.** The restored catalog took the backup's shares for the most that each node may be holding.

**Fix.** Each node keeps the last share that it was given in the file `share`, written before it confirms it, and
names it in its hello. After a restore that replaces the backup's figure, and no share grows until every node has told
its own or is declared destroyed. The last shares add up to the cap too, so the others go on at once.

**Test.** `tests/core/peers/test_shares_restored.py`, which fails without the fix, and
`tests/storage/test_last_share.py`. The tester's script now holds, with its trigger and without.

**Cost.** A stored flag, a field of the hello, and an fsync when a share changes. A node with no such file, as on a
new disk, gets the backup's share.

**On the way.** Granting nothing until all nodes have answered would have stopped the site after the very disasters
that a restore is for. Still uncounted: a node that joined after the backup and is away for the restore.
