# After a redo, a step's `input_bytes` keeps the old inputs' sizes

A model tester's lead, reproduced in the simulator. A redo doubled the parent's outputs. The step's task ran again and read
all 12 bytes, and its status said 6. The outputs are right.

**Cause.** A task's size is recorded once, by key, in `TasksFormed`. `TasksRepeated` carries none.

**Fix.** The new sizes are not known when a task is repeated, only when its inputs are listed. The feeder then records any that differ, in
`InputsResized`. Sizes stay by key, since a superseded row's were summed as it was superseded, so checkpoints keep their form.

**Test.** In `tests/core/steps/test_cascade.py`, `a_step_counts_the_sizes_of_the_inputs_that_were_made_again`.
