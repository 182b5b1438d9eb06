# An overdue order could remove a file that a later redo had delivered

A model found it by reading, while it fixed [the late removal](late-removal.md). It was not shown on a whole cluster.

**How it shows.** A destination hangs for one node, which stays connected. Its order becomes overdue, and the other holder does the work. A second redo rolls back, and delivers the old bytes again.
The first node gets on, takes that file for the superseded one, and removes or replaces it.

**Cause.** An order lapsed only with its connection, but redos do not wait for overdue ones.

**Fix.** Before a redo gives orders, the leader tells each node to stop its overdue orders that carry superseded outputs (`LapseOrder`). It does not wait for an answer: a node acts only while it hears the leader.

**What was weighed.** A time limit on the node would need no message, but an output of very many files might then never get as far as its removals.

**Tests.** `test_an_overdue_order_is_stopped_once_a_redo_overtakes_it` in `tests/core/outputs/test_delivery_late_answers.py`, and `test_an_order_that_the_leader_has_stopped_removes_nothing` in `tests/storage/export/test_leases.py`. Both fail without the fix.

**Cost.** One new message. The order's other outputs were on offer to their other holders already.
