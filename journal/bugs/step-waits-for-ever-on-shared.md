# A step whose shared copies were deleted stayed `running` for ever after a redo

**Found** by a model tester, on real processes. `wait` never returned.

**Cause.** No step was ever called `held` for its supplier's sake.

**Fix.** It is `held` while a copy is gone, outdated, given up or held, or a stored step has no supplier, so
`wait` exits 3 and names the cure. The advice for a full output area no longer names suppliers.

A redo that reaches the step now first copies again what is gone, in a linked campaign of the supplier. A redo of a copy
that is only gone supersedes nothing of the step, since the new one has the same bytes.

**Tests.** `tests/core/steps/test_shared_files.py`, `a_redo_copies_deleted_shared_files_again_and_runs_only_its_own_tasks` and
`making_a_deleted_copy_again_supersedes_nothing_of_its_step`. They fail without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** One more linked campaign for such a redo. If the redo is then refused for want of room, the copies are made all the same.

**On the way.** The first fix only made the step `held`, since one linked campaign cannot read tape for two families, and its
cure ran the whole step again. The copies are declared before the redo and not after it, so that no `wait` or hook sees the step held in between.
