# A step passed for complete while a retried task of its parent waited for room

**How it showed.** A model tester found it. `wait` exited with 0 for a merge that lacked that input.

**Cause.** A task that went from abandoned to deferred did not wake the step, and missing inputs were not counted
while the parent was unfinished.

**Fix.** It wakes the step. Besides, a step is never shown as done before its parent's outputs are final.

**Test.** In `tests/core/views/test_figures_endings.py`, `a_step_goes_on_as_soon_as_a_task_before_it_is_no_longer_given_up`.
The tester's script holds, with its trigger and without.

**Cost.** None.
