# A hook was told that a step was complete, though it lacked an input

**How it showed.** A model tester found it. `wait` exited with 7 for the same step.

**Cause.** The hooks had their own rule, which knew nothing of steps.

**Fix.** They use the rule of `wait`, which is in [one place](wait-cancelled-undelivered.md).

**Test.** In `tests/core/views/test_figures_endings.py`,
`a_step_that_lacks_an_input_is_incomplete_whatever_its_parent_owes`. The tester's script holds, with its trigger
and without.

**Cost.** None.
