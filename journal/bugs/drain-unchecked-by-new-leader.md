# A drain was not checked for room while a new leader had yet to hear a node

**How it showed.** A model tester's lead, reproduced in the simulator. After a change of leader with one node away, a drain was
accepted though the others were full, which [stops all dispatch](drain-fills-the-others-for-good.md).

**Cause.** The check gave up if a staying node was unheard. A leaving node that was unheard counted as having no outputs.

**Fix.** An unheard node that stays counts as having no room. If the outputs do not fit without it, the refusal names it. For an unheard
node that leaves, the catalog's estimate is used.

**Test.** In `tests/core/outputs/test_room.py`, `a_drain_is_checked_for_room_though_a_new_leader_has_not_heard_a_node`.

**Cost.** A drain that needs an unheard node's room must be given again once that node is heard.

**A slip in the fix.** A model tester found that a node with `output_bytes = 0` passed for unheard, so the refusal said to wait and not
to add a node. It now asks whether the node has said hello: `test_a_node_that_keeps_no_outputs_does_not_pass_for_unheard`.
