# 600 nested subshells that failed in a stage killed the keeper

**Found** by a model tester. The attempt ended with "the command's keeper was killed", even if the failure was only a `grep`'s no.

**Cause.** The search for a stage's culprit, and that for a `grep`'s no, recursed once for each shell, past Python's limit.

**Fix.** Both keep a list of their own. The order and the verdicts are the same.

**Test.** `test_subshells_may_be_nested_deeply` in `tests/worker/test_pipelines.py` failed before the fix. It builds the records itself, since the real nesting took 20 s.

**Rerun.** 600 real subshells of Bash killed the keeper before. They now commit around a `grep` that says no, and fail the attempt around a `cat` that fails.

**Cost.** None.
