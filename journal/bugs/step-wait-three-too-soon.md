# `wait` called a new step held while it was still looking up its parent's outputs

**How it showed.** A model tester found it. Its parent had a held task. The step's tasks then ran unaided.

**Cause.** A step with nothing ready or running was taken to wait for its parent.

**Fix.** It does so only once its former and feeder have caught up, which includes the indexing of datasets.

**Test.** In `tests/core/views/test_figures_endings.py`,
`a_step_is_not_held_for_its_parent_while_it_looks_up_what_it_can_run`. The tester's script holds, with its trigger
and without.

**Cost.** None.
