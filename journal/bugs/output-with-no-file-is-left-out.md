# An output with none of a step's files was left out in silence

A model found it by reading, while it mended [the sum of a part of a group](part-of-a-group-passes-for-the-total.md).
One task of six wrote `error.txt` in place of `a.root`, and exited with 0. The sum over `a.root` had five inputs, and `wait` said only that it was done.

**Cause.** A pattern must match in some output, and not in each. Nothing counted the outputs that no task read.

**What was done.** A step counts the parent's outputs that its tasks read. Once it is done, the rest are its `left_out`, unless all its patterns are optional.
`wait` and `why` say so, also for the steps after it, and name `required_outputs`. That setting of the parent makes such a task fail.

**Open.** The sum is still delivered, and `wait` exits with 0.

**What failed.** The rule for a redo was tried for first runs: any committed output with no reader is a missing input, so its group is deferred. That is a change of three lines in `succession.dropped_out`.
Three of the 250 earlier tests in `tests/core/steps` then failed. Each has a parent whose outputs differ in their files.
A skim that writes its file only if an event passes gives the step the same outputs as the faulty task above. So no rule in the step can hold the one and pass the other. Only the owner can tell, with `required_outputs`.

**Cost.** One number for each step.

**Tests.** `tests/core/steps/test_partial_groups.py`: `an_output_that_never_had_the_file_is_counted_down_the_chain`, and the expected failure after it.
