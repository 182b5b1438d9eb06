# A first start with `--data`, as the manual has it, never formed a cluster

Found by a model tester.

**How it showed.** All waited for a restore, and there was no backup.

**Cause.** The founder's mark stayed in the usual data folder.

**Fix.** `coordinator --data` moves it. A disk that is mounted over it hides it from any program, so the manual and the
message now say to move it first.

**Tests.** `tests/site/test_local.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
