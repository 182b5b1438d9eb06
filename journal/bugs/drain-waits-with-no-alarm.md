# A drain waits with no alarm while no other node can fsync a hot file

A model tester's lead, reproduced in the simulator. Every other node refuses the fsync of the new copy. The move is tried
again for an hour, the node stays `draining`, and no alarm names it. Nothing is lost, and the readers go on.

**Cause.** `Mover` counts failures only to choose the next target. No view reads them.

**Fix.** After three tries in a row in which every move failed, the alarm `drain_stuck` names the node and those at which the copies failed.

**Test.** In `tests/core/buffer/test_moves.py`, `an_alarm_names_a_draining_node_whose_shared_input_no_other_can_fsync`.
