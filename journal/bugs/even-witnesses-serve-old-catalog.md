# With an even number of witnesses, coordinators on old disks served the old catalog

Found by a model tester, on real processes.

**How it showed.** Two of four witnesses were down while a campaign was accepted. All coordinators came back on old disks beside just those two, and served.

**Cause.** A mark needs half of the witnesses, and a start of all coordinators heard half. Two halves need not meet.

**Fix.** Every start hears over half, as a single coordinator's already did. To let half do if none of them has restarted would not be safe: one that was cut off is as stale as one that was down.

**Tests.** The script can no longer set its scene up, since it restarts the coordinators with two of four witnesses. Its control holds. `test_half_of_the_witnesses_do_not_let_old_disks_serve`
in `tests/consensus/test_gate.py` reaches the same disks another way. The model has `all_old`, for two to six witnesses. It had demanded that coordinators start with one of two witnesses, which was this bug.

**Cost.** With just half of the witnesses up, commits go on, but the coordinators cannot all restart. `gone_witnesses` ends the wait.
