# A single coordinator needed more free room than it said

Found by a model tester.

**How it showed.** With 20 MB freed it filled the disk again each second, and named no figure.

**Cause.** It wrote its log anew before it freed the old files.

**Fix.** If there is no room for that, it syncs the old files and appends the new term's head to them. A torn end needs no cutting off: frames are found wherever they are whole, and the new generation outranks any stray head.
The next checkpoint removes the old files.

**What failed.** The first fix only named the room, up to 50 MB.

**Test.** `test_it_returns_at_16_mb_whatever_its_log` in `tests/consensus/test_lone_marks.py`, with an append torn at four places.

**Rerun.** The tester's script lengthens the log with long reasons, which another fix now refuses. [An adapted copy](../fixing-bugs.md#scripts-that-no-longer-reach-their-fault) held after the first fix.

**Cost.** None. Mending a damaged log, and a first start after a restore that the witnesses could not vouch for, still need room for the copy.
