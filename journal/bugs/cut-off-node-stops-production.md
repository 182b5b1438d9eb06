# A storage node that only the leader could reach stopped a whole production

**Found** by a model tester, on real processes. It came with keeping a half-gathered group open through an outage.

**Cause.** A group too large for its room was not closed while any node was away. A node that keeps its connection is never written off, so that had no end.

**Fix.** A node is waited for only during its grace, as for repairs.

**Test.** `tests/core/steps/test_former_first_groups.py`, `a_node_that_is_cut_off_from_its_callers_is_waited_for_only_during_its_grace`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** After the grace a group may be closed short, though the node returns later, as with one that is written off.
