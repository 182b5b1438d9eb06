# A redo that was repeated with `--replace-superseded` exited 0, and removed nothing

**Found** by a model tester, on real processes. The bad release's files stayed at the destination.

**Cause.** `Redos.repeat` did not compare the flag, nor did the check for steps, and no record kept it.

**Fix.** `Declared` and `StepRedone` keep it, and a repeat that differs either way is refused. The refusal names the `amend` that adds it, and says that this
reaches no output that has been dropped: another tester followed the advice under `drop`, to no effect.
For a redo that an earlier release stored, the destination tells: the flag is refused if that does not replace.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_a_repeat_is_refused_if_it_differs_in_replace_superseded`, which does not cover stored redos. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** One more stored field in each of two records.
