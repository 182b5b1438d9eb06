# A single coordinator that had been replaced went on accepting changes

Found by a model tester, on real processes.

**How it showed.** Its machine hung, and its folder was taken to a new one. The old process woke and accepted a campaign that the cluster never had. Its marks then barred the new one's next start.

**Cause.** A single coordinator kept its generation over a start, so the witnesses took marks from both.

**Fix.** Each start seals over half of the witnesses for a generation of its own, and reads their marks afterwards. [The design](../racks-at-the-gate.md#a-single-coordinator) has the options, and two traps.

**Tests.** `tests/consensus/test_local_twins.py`. The script holds, with its trigger and without.

**Cost.** One more call and fsync at each witness for a start, and a field in their messages. A cluster with no witnesses has nothing to fence with.
