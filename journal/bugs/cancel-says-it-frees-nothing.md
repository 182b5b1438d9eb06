# Cancelling one of two steps said that it frees nothing, and deleted the parent's intermediate outputs

**How it showed.** A model tester found it. `abandon` did the same.

**Cause.** The question counted staged files only.

**Fix.** It also [counts the outputs](amend-intermediate-deletes-past-outputs.md) whose last claim ends, and
says how many go for good.

**Test.** In `tests/core/steps/test_removals.py`, `giving_up_a_step_counts_the_outputs_that_only_it_kept`. The
tester's script holds, with its trigger and without.

**Cost.** A pass over the parent's tasks for each such command.
