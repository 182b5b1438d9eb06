# `redo --revision` did not take up what a cancelled redo of 0.1.0 had left

**Found** by a model tester, on real processes. It exited 0 with "no output to supersede", and the tasks stayed without one.

**Cause.** Such tasks were found by `redone_revision`, which 0.1.0 did not record.

**Fix.** For a redo of 0.1.0, a task is taken up if the output that it superseded was made by that revision. The attempt's
number tells (`revisions.superseded_of`).

**Test.** `tests/core/campaigns/test_redo_stored.py`, `test_a_cancelled_redo_that_names_no_revision_is_taken_up_by_that_of_the_old_outputs`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** That also takes up such tasks if the old redo had named them. The dry run counts them.
