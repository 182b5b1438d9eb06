# A restore undid a lowered cap

A model tester found it at 81d249f5, with a script of this name. The buffer then held 540 kB under a cap that was set to 300 kB.

**Cause.** Only the log had the cap. The leader took the greater of the restored cap and the nodes' last total.

**Fix.** A lower total from a node that has heard of later shares than the backup becomes the cap. [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**Test.** `tests/core/peers/test_shares_restored.py`, `test_a_restore_keeps_a_lower_cap_only_if_the_nodes_heard_of_it_later`.
