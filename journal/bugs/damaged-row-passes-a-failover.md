# A lost row left an output with one copy, unseen

A model tester found it at 81d249f5, with a script of this name. A failover no longer asked each node for every output, so the loss waited for the weekly check.

**Cause.** Every chore of a node starts from its rows, and so cannot miss one.

**Fix.** The patrol now adds up the rows' sizes, and compares the sum with what the writer has stored. If they differ, the leader asks that node for every output. Asking at each failover again would have cost the leader 1,000 CPU-seconds for a billion outputs, and found the loss only by luck. One query for the whole sum would have held a snapshot open for minutes, so the writer counts by pages, and allows for changes above the page. A pass takes a second for 1,000 outputs. A row whose key is damaged keeps its size, and is still found only by the weekly check or a reconnection. [checks-after-a-failover](../checks-after-a-failover.md) has the design.

**Test.** `tests/core/outputs/test_reconcile.py`, `test_a_node_finds_by_itself_that_it_has_lost_a_row`, and `tests/storage/test_scrub_rows.py`.
