# A copy that had come to a suspect node was recorded as gone

A seeded trial found it, in 1 of 200 seeds with nodes that stop a second after they say so. The copy came after the node's hello to a new leader, and the node went before it could tell of it. The log's list of copies then left it out, so it could have been deleted as one from an old disk.

**Cause.** A finished read is not in the tape service's hello, so the leader asks the nodes. It does not wait for one that is suspect, and took the list all the same.

**Fix.** A new leader takes no list until each node that it could not ask is back or written off.

**Test.** `tests/core/buffer/test_copies_last.py`, `test_no_copy_is_recorded_as_gone_while_a_node_that_may_have_got_it_is_away`. It fails without the fix. The seed passes.

**Cost.** The list can be up to `storage_grace_s` later.
