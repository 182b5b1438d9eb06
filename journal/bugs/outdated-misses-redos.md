# `inventory outdated CAMPAIGN` left out the outputs of its redos

**Found** by a model tester, on real processes. The list for `redo --from-file` lacked those tasks, with no
word.

**Cause.** It looked at one member of the family.

**Fix.** It goes through the family, as the manifest does. With no name, a redo's outputs are listed once,
under its root.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_outdated_outputs_are_found_in_redos_and_through_steps`. It
fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
