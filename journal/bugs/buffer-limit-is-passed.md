# New reads passed `limit --buffer`

A model tester found it on real processes. With 900 kB lying unevenly on the nodes, a limit of 1 MB was passed by 200
kB.

**Cause.** The limit only scaled each node's room. One node's excess was not taken from the others, and a node that
was down lent them its part.

**Fix.** `Buffer.reserve` and `free_bytes` check the total too, with the copies of nodes that are down and not yet
written off.

**Test.** `tests/core/buffer/test_copies_cap.py`,
`test_a_limit_is_not_passed_while_a_node_holds_more_than_its_part`. It fails without the fix. The tester's script now
holds, with its trigger and without.

**Cost.** Reads wait until the excess has gone.
