# `wait` exited with 0 for a step that lacked an input, while its parent was still delivering

**How it showed.** A model tester found it. Once the delivery was through, it exited with 7.

**Cause.** Missing inputs were counted only if the parent was shown as ended.

**Fix.** They are counted once the catalog says that the parent will make no more.

**Test.** In `tests/core/views/test_figures_endings.py`,
`a_step_that_lacks_an_input_is_incomplete_whatever_its_parent_owes`. The tester's script holds, with its trigger
and without.

**Cost.** None.
