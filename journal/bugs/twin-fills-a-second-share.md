# A refused twin got its node's whole share whenever the node had no link

Found by a model tester, on real processes.

**How it showed.** A storage node ran twice, and the one in use was stopped for 4 s. The disks then held 2.4 MB under a cap of 1.8 MB, and the twin's part stayed after the campaign.

**Cause.** `Roster.refuses` let a known twin in as soon as the older had no link, though the older's disk still held the share.

**Fix.** The twin's address is refused until the node is declared `destroyed`, which is the rule for every absent node's share. The verdict is in the catalog, so it outlasts a failover and a restart of either process.

**A trap.** After a plain restart, the old process's hello can be read after the new one's. That looks like a twin, and would now keep the node out for good. So one at the node's own address is still refused only while the other has a link.

**Not chosen.** To let the twin in with no share. It would take outputs, and each would lose a copy at the older's return.

**Tests.** The last of `tests/core/peers/test_roster.py`. Three there asked for the twin to be let in, one of them as an expected failure, and now ask for the opposite.

**Cost.** To move to the twin takes a command. A twin was only known once both had run together, and [until then passed for a move](twin-passes-for-a-move.md).
