# A hot file's move waits for ever for a node whose buffer has become read-only

**Open.** A model tester found it on real processes. A drain made no second move in 40 s, beside two healthy and empty nodes, and raised no alarm. Nothing is lost, and the file goes with its last reader.

**Cause.** The target cannot make the file, and cannot unlink it either: a read-only file system refuses that before it looks for the name. It retries the unlink, so the leader never hears, and a move has no time limit.

**Not tried.** The node could take a file that is not there for unlinked. A time limit would have to allow for the largest file on the slowest link.

**Test.** `tests/scheduler/test_moves.py`, `test_a_move_that_is_never_answered_is_made_to_another_node`, is expected to fail.
