# `redo --missing-inputs` left out gone outputs that waited for their group

Found by a model tester, on real processes.

**How it showed.** With seven inputs gone it said "nothing to change". The step was held once its parent had ended.

**Cause.** It looked only at tasks that were held already.

**Fix.** It takes the inputs of every unfinished task, and the outputs that are in no task yet. Taking all of the latter would have been wrong twice: some have no file for the step, and a sample needs only a few.

**Test.** `test_missing_inputs_are_remade_though_they_still_wait_for_their_group`, in `tests/core/steps/test_cascade_lacking.py`.

**Cost.** An output that the step has yet to look at is remade even if it proves to have no file for it.
