# A step's redo said that old files stay beside the new ones, which they kept out

**Found** by a model tester, on real processes. The step was then held, and one of the cures that it offered was the path that it had.

**Cause.** `{campaign}` was taken to keep files apart, but a step is redone under its own name.

**Fix.** For a step only `{attempt}` counts, in the dry run and in the alarm's cure. No cure names the present path. A parent's
dry run now also says what becomes of the delivered files of its owner's steps.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_a_steps_old_files_are_said_to_be_in_the_way_and_the_cure_cures`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
