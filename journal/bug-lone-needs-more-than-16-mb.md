# A single coordinator needed more free room than it said

Found by a model tester.

**How it showed.** With 20 MB freed it filled the disk again each second, and named no figure.

**Cause.** It writes its log anew before it frees the old files.

**Fix.** It requires, and names, 16 MB more than that log.

**Tests.** `tests/consensus/test_lone.py`.

**Rerun.** The tester's script holds, with its trigger and without. That was with this fix alone: the script
lengthens the log with long reasons, which another fix now refuses.

**Cost.** It may ask for up to about 50 MB.
