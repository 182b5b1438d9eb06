# A rack came back on old disks, and accepted changes were lost

Found by a model tester, on real processes.

**How it showed.** Five witnesses stood in three racks. A campaign ended while one rack was down. After a power cut a second came back on a snapshot, and the third was slow. The campaign was gone, with no alarm.

**Cause.** `rules.vouch` doubted one restarted witness, and the rack had two.

**Fix.** It doubts all that have restarted in any one failure domain. `restore` asks the same rule. [The design](../racks-at-the-gate.md) has the rule that failed.

**Tests.** `test_a_rack_on_old_disks_cannot_vouch_for_its_coordinator` in `tests/consensus/test_gate.py`, and the model in `test_rules.py`. The script holds, with its trigger and without.

**Cost.** After a power cut, three racks [need](dead-rack-bars-restart-with-five-witnesses.md) every coordinator or every witness, and two racks need every coordinator. A restore says "at least" more often.
