# Many expired sign-ins cut the storage nodes off

A model tester found it at 81d249f5, with a script of this name. With 2,000, the leader dropped every node's link.

**Cause.** Each record sent the whole list of tokens to each node.

**Fix.** The nodes are told once, after the last record.

**Test.** `tests/core/people/test_tokens.py`, `test_a_node_is_told_once_of_all_the_sign_ins_that_have_expired`.
