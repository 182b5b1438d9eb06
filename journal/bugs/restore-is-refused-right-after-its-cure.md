# `restore` was refused again right after its witnesses had been started

Found by a model tester, on real processes. It came with [the refusal](unheard-restore-is-dropped.md).

**Cause.** `up` of storage nodes alone returns before they listen, and `restore` asked them once.

**Fix.** It waits up to 15 s for those that it needs. It does so before it gathers its evidence, so their marks count in the report.

**Test.** `test_a_restore_waits_for_witnesses_that_are_starting` in `tests/consensus/test_restore.py`.

**Cost.** The refusal takes 15 s.
