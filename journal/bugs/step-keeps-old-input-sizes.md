# After a redo, a step's `input_bytes` keeps the old inputs' sizes

**Open.** A model tester's lead, reproduced in the simulator. A redo doubled the parent's outputs. The step's task ran again and read
all 12 bytes, and its status said 6. The outputs are right.

**Cause.** A task's size is recorded once, by key, in `TasksFormed`. `TasksRepeated` carries none.

**Tried.** Nothing. It needs sizes by row, in that record and in checkpoints.

**Test.** In `tests/core/steps/test_cascade.py`, `a_step_counts_the_sizes_of_the_inputs_that_were_made_again` is expected to fail.
