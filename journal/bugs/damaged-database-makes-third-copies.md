# Large outputs were copied a third time after their database was damaged

Found by a model that reviewed changed tests. [The fix for files with no row](removed-database-leaks-every-large-output.md) had caused it, and the test had been loosened to allow it.

**Cause.** The leader struck out what a node lacked before it listed the node. So a repair raced with the naming of files that had been there all along.

**Fix.** When a check first misses something, the leader asks for the node's nameless files. Those are named and read through, and struck out only if they are bad. The rest is struck out at once, so a slow ledger delays no other repair.

**Test.** `test_a_damaged_database_is_set_aside_and_its_outputs_are_copied_back` in `tests/core/outputs/test_keeper.py` is again as in 0.4.0, and fails without the fix.

**Cost.** One more question in a check that misses something. The node's outputs count as degraded until such files have been read.
