# After a restore, a rack on old disks could be given an absent node's share

Found by a model, by looking for the mistake of [the start gate](rolled-back-rack-loses-accepted-changes.md) elsewhere. It was shown in the simulator only.

**Cause.** While nodes are awaited, the largest share among the restarted nodes was doubted. A whole rack may be on old disks.

**Fix.** The largest sum in one failure domain is doubted.

**Test.** `test_a_rack_on_old_disks_is_not_believed_that_it_had_all_of_the_cap` in `tests/core/recall/test_sharing_restored.py`.

**Cost.** After a restore with restarted nodes, a rack's part of the cap is unused while any node is awaited. One stored field.
