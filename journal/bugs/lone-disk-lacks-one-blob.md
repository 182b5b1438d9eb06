# `backup --from-disk` gave nothing if the last disk lacked one bulk file

Found by a model tester.

**How it showed.** Exit 1, "missing or damaged, and the log needs it".

**Cause.** Only a majority needs to have a bulk file, but the backup took the whole log or none.

**Fix.** It ends before the first entry whose file is missing, and says so. A batch that is cut there is forgotten, as
after a leader's death.

**Tests.** `tests/consensus/test_restore.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None. If a file of every checkpoint on that disk is gone, there is still no backup.
