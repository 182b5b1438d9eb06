# A power cut that one of three racks does not survive needs an operator

**Open, and no fix is possible.** Found by a model tester, on real processes.

**How it showed.** All lost power, and a rack with a coordinator and two of five witnesses stayed dark. The rest waited. The promises excepted only clusters with under five witnesses.

**Cause.** The survivors cannot tell this from a roll-back of one of their own racks. [The design](../racks-at-the-gate.md) has the two histories.

**Tried.** Believing witnesses that all have the same mark. The model then loses an acknowledged entry.

**What changed.** It got worse. The script's control, in which the rack with one witness stays dark, now waits too: that start is the one that [lost data](rolled-back-rack-loses-accepted-changes.md).
The manual now says which layouts resume. Five witnesses in five racks do. Elsewhere the lost coordinator must be started on an empty disk.

**Test.** `test_three_racks_outlast_a_blackout_that_one_does_not_survive` in `tests/consensus/test_gate_known_limits.py` is expected to fail.
