# A cap that was lowered was passed by new reads

A model tester found it on real processes. With 900 kB on disk and the cap lowered to 1 MB, use rose to 1.4 MB.

**Cause.** The cap was checked only when a share grew. Each node was told its new share at once, though another still
held more than its own.

**Fix.** A node is told at most the cap less what the others may be holding. So the nodes themselves still enforce it.

**Test.** `tests/core/buffer/test_copies_cap.py`,
`test_a_cap_that_is_lowered_is_not_passed_while_a_node_holds_more_than_its_share`. It fails without the fix. The
tester's script now holds, with its trigger and without.

**Cost.** After the cap is lowered, a node that is away keeps its old share until it is back or declared destroyed. If
that share is as large as the new cap, nothing is read meanwhile.
