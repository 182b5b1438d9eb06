# A drain could remove an output's last good copy

**How it showed.** A model tester found it. While the draining node was slow to remove the old copy, the new holder lost its disk
and the other copy rotted. Without the drain the output survived the same faults.

**Cause.** The old copy was collected as soon as the move was recorded, and no check can be atomic with that removal.

**Fix.** A drain removes nothing. The old copies stay as spares, like those of a node that returns from a write-off, and are used
if the holders fail. The code that held a draining node's listing back is gone with it.

**Test.** In `tests/core/outputs/test_repair.py`, `a_drained_node_s_copy_saves_an_output_whose_holders_then_fail`. Four tests
that waited for the node's disk to empty now wait until no output counts on it. The tester's script now holds, with its trigger
and without.

**Cost.** A drain no longer frees room on its node. To use the node again empty, remove its `outputs/` folder while it is drained
and stopped.
