# A single coordinator needed more free room than it said

**Open.** It names the room that it needs, which is still more than the promised 16 MB. Found by a model tester.

**How it showed.** With 20 MB freed it filled the disk again each second, and named no figure.

**Cause.** It writes its log anew before it frees the old files.

**Fix.** It requires, and names, 16 MB more than that log.

**Not tried.** Beginning a term on the old files would need no copy. But the copy is what cuts off a torn end and joins the files into one, on the only disk that has the catalog, and a mistake there loses entries where this costs 34 MB.

**Tests.** `tests/consensus/test_lone_marks.py`. In `tests/consensus/test_gate_known_limits.py`, `a_single_coordinator_returns_at_16_mb_whatever_its_log` is expected to fail.

**Rerun.** The tester's script holds, with its trigger and without. That was with this fix alone: the script
lengthens the log with long reasons, which another fix now refuses. [An adapted copy](../fixing-bugs.md#scripts-that-no-longer-reach-their-fault) holds.

**Cost.** It may ask for up to about 50 MB.
