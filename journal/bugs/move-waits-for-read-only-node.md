# A hot file's move waited for ever for a node whose buffer had become read-only

**Found** by a model tester, on real processes. A drain made no second move in 40 s, beside two healthy and empty nodes, and raised no alarm. Nothing was lost, and the file went with its last reader.

**Cause.** The target cannot make the file, and cannot unlink it either: a read-only file system refuses that before it looks for the name. It retries the unlink, so the leader never hears, and a move had no time limit.

**Fix.** The leader gives up a node's moves after 30 s and the time for their bytes at 10 MB/s, and makes them again, to the nodes that have failed least. The limit doubles each time, so a slow link gets there in the end.
The node could have taken a file that is not there for unlinked, but that would miss a disk that hangs, or turns read-only half-way.

**Tests.** `test_a_move_that_is_never_answered_is_made_to_another_node` and `test_a_move_that_is_given_up_for_being_slow_gets_more_time` failed without the fix. The tester's script holds.

**Cost.** A move that is slower than that is begun anew, and can take three times as long in all. The limit is too long to help a node that is stopping.
