# A step whose shared copies were deleted stayed `running` for ever after a redo

**Found** by a model tester, on real processes. `wait` never returned.

**Cause.** No step was ever called `held` for its supplier's sake.

**Fix.** It is `held` while a copy is gone, outdated, given up or held, or a stored step has no supplier, so
`wait` exits 3 and names the cure. The advice for a full output area no longer names suppliers.

**Test.** `tests/cli/test_suppliers.py`, `test_a_step_is_held_while_its_copies_are_gone`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** The cure is still a redo of the supplier, which runs the whole step again.

**On the way.** Having the redo copy the file itself was not done: one linked campaign cannot read tape for
two families.
