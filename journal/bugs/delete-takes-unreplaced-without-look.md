# A delete took superseded last versions whose folder had died

Found by a model tester, on real processes.

**How it showed.** Their redo had been cancelled. A plain `outputs --delete` exited with 0, and no version was left.

**Cause.** The [look](../seen-before-removal.md) was only for valid outputs.

**Fix.** It is also for superseded ones with no successor, unless they were collected. They are looked for at each place that their campaign has had.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_delete_looks_for_a_superseded_output_until_it_has_a_successor`.

**What else was considered.** To look for all superseded outputs would refuse an owner who has removed old files by hand, as plain paths require.
