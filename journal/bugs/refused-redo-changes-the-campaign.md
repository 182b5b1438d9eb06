# A dry run promised a redo that was then refused half-way

**Found** by a model tester, on real processes. `wait` exited 0 for outputs of the withdrawn revision.

**Cause.** That of [bug-refused-redo-changes-command.md](refused-redo-changes-command.md).

**Fix.** The same.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_a_redo_that_does_not_fit_withdraws_nothing`. It fails on
e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** No more than there.
