# A `grep` without a match excused a later `exit 3`, and a cut-off output committed

**Found** by a model tester. In `main 2>&1 | tee log`, main ran `if grep -q ERROR`, and later `exit 3`. 5 of 50,000 lines committed.

**Cause.** Once a subshell's last child had answered, any status of the subshell was excused.

**Fix.** Only that child's own status is, with [the rule that judges a shell by its last command](loop-over-grep-fails-at-random.md). An `exit 1` there [still passes](dropped-status-unseen.md).

**Test.** `tests/worker/test_pipelines.py`, the broken script with `exit 3`, which committed before the fix.

**Rerun.** The script and its control hold. **Cost.** None.
