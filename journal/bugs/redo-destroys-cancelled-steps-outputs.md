# A redo of one step destroyed the sound outputs of a cancelled step beside it

**Found** by a model tester, on real processes. Their inputs were made again, so they were superseded and
deleted, and nothing could run them.

**Cause.** The redo followed its inputs into cancelled steps, which never run again.

**Fix.** The review refuses it, upwards as well as sideways. See
[bug-redo-supersedes-what-cannot-be-remade.md](redo-supersedes-what-cannot-be-remade.md).

**Test.** `tests/cli/test_steering_redo_review.py`, `test_the_sound_outputs_of_a_cancelled_step_are_not_superseded`. It
fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** The cancelled step's outputs must be deleted first, after a fetch if they are wanted.

**On the way.** Not following into the cancelled step would spare the refusal. But its outputs would then
stand on inputs that do not, and a later redo of the old revision would miss them.
