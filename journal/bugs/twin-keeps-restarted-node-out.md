# A refused twin kept the real node out after its restart

**Found** by a model tester, as a cost of [refusing twins](storage-node-runs-twice.md), and then shown on real processes. After `down s1` and `up s1`, the empty twin had the name, and the node with the data was refused.

**Cause.** The older process wins, and a restart makes the real node the newer. The leader forgot its verdict at any new incarnation.

**Fix.** The verdict stands if the new incarnation has the address of the one that won, and the twin was refused within `storage_grace_s`. Without that limit, a machine
that had been given up in a move would take the name back whenever it was switched on.

**Test.** `tests/core/peers/test_roster.py`, `test_a_refused_twin_does_not_keep_a_node_out_that_restarts`, which failed without the fix.

**Rerun.** The real node has the name after its restart, and the twin is refused. The control holds.

**Cost.** The twin still has the link during the restart, and keeps the name if that outlasts the grace.

**Later.** It also did if the leader changed meanwhile. The verdict is [now stored](twin-fills-a-second-share.md), and the twin no longer gets the link.
