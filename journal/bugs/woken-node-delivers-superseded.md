# A storage node that woke from a pause carried out a delivery order that had lapsed long before

**How it showed.** A model tester found it. A node was paused for 20 s with an order unread in its socket, and those outputs were
redone meanwhile. It woke, and replaced the good files with the superseded ones. With `drop`, the good outputs were nowhere.

**Cause.** An order to deliver held until the node's *next* connection began. The close was behind it in the socket, and a node
that is cut off never gets one.

**Fix.** A delivery asks what a delete asks, before each piece and before a file is put in place: whether the kernel still has the
connection open, and whether the node hears its leader steadily.

**Test.** In `tests/storage/test_node_lapsed_orders.py`, `a_node_that_wakes_to_a_closed_connection_delivers_nothing`. The tester's
script now holds, in both its forms (of five runs of the second, one did not set its scene up) and without its trigger.

**Cost.** Deliveries pause while the leader is silent.
