# A redo of `STEP.shared` superseded outputs whose inputs no redo would then make again

**Found** by a model tester, on real processes. The `--missing-inputs` that had to follow was refused, for the sake of another step's last trace of a retired file.

**Cause.** The review looked at the step's own gone inputs, and not at what making them again would reach.

**Fix.** It also reviews that later redo, unless the step's outputs are bad: the shared file was corrected or retired, or a revision is named.

**Test.** `tests/cli/test_steering_redo_leftovers.py`, `a_suppliers_redo_is_refused_if_its_steps_inputs_could_not_be_made_again`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control. The refusal names the other step's output and the retired file.

**Cost.** A second search in the review of such a redo.
