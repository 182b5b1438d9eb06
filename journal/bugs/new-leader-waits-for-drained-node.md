# A new leader ordered no read for 11 s, for an absent node that could hold nothing

It was a part of [a known issue](r34-node-and-leader-lost-together.md), which a model split off.

**Cause.** Every barrier waited for every node that had yet to say hello. But the log has each node's share, and a drained node's is zero.

**Fix.** Such a node is excused from barriers that only wait for news. Those that wait for deletes are as before.

**What failed.** Leaving it out of the tape service's barrier changed nothing, since the first plan waits on a barrier of its own. The rule is now in `Barriers`.

**Test.** `test_a_new_leader_does_not_wait_for_a_node_that_has_no_share` in `tests/core/buffer/test_copies_last.py`.

**Cost.** None. A node whose share merely happens to be empty is [still waited for](../waits-for-storage-nodes.md).
