# After a restore the buffer passed its cap if one node had a new disk and another was away

Found by a model tester. [The fix for retired nodes](restore-with-retired-node-freezes-shares.md) brought it in.

**How it showed.** 46 kB under a cap of 40 kB, with two nodes added since the backup.

**Cause.** A node that remembered no share was taken to have had the backup's, a half. With two true quarters that
made the cap, so the absent node's quarter was lent.

**Fix.** Such a node vouches only for the bytes that it holds.

**Test.** `tests/core/peers/test_shares_in_backups.py`, which failed without the fix.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** The forgotten share stays unused until every node has connected or has been declared destroyed. If no node
remembers a share and one is away, even a retired one, there may be no room at all until then, and `why` has not been
taught to name that node.
