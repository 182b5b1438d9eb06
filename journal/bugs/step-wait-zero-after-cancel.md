# `wait` exited with 0 for a step after one that was cancelled half-way

**How it showed.** A model tester found it. The merge had half of the data.

**Cause.** Only tasks that the cancelled step had formed counted as missing.

**Fix.** A cancelled step before it makes `inputs_missing` at least 1, and `why` names it.

**Test.** In `tests/core/views/test_figures_endings.py`, `a_step_after_one_that_was_cancelled_is_incomplete`. The tester's
script holds, with its trigger and without.

**Cost.** The figure is a lower bound there.
