# A `redo --revision` that was refused had withdrawn the revision and changed the command

**Found** by a model tester, on real processes. Its files did not fit under `limit --buffer`. It exited 2, and
the campaign went on with the new command.

**Cause.** The withdrawal came before the review, and the dry run had no review.

**Fix.** The redo is selected and reviewed first, room included, and so is a dry run. Its outputs may still
grow, or the buffer shrink, before the withdrawal: a refusal after that exits 1, says what was changed, and
the leader tries again each minute. As siblings, a redo that takes several turns can no longer be refused
between them, and a refused one no longer keeps intermediates for two minutes.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_a_redo_that_does_not_fit_withdraws_nothing`. It fails on
e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A redo by revision selects its tasks, writes their list and has it reviewed twice, and the revision
runs on during the first pass.

**On the way.** Reviewing the running tasks too would close the gap, but would refuse redos that fit.
