# A redo of a cancelled step said that its tasks ran again, and none did

**Found** by a model tester, on real processes. The outputs were superseded, with exit 0.

**Cause.** Nothing looked at the step's phase.

**Fix.** The review refuses it.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_the_sound_outputs_of_a_cancelled_step_are_not_superseded`. It
fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
