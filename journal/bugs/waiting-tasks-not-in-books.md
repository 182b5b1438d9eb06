# The books left out the tasks that a suspended open campaign had announced

**How it showed.** A model tester found it. After a cancel, `wait` exited with 0.

**Cause.** It is [this bug](waiting-tasks-vanish.md).

**Fix.** The same.

**Test.** In `tests/core/views/test_figures_endings.py`, `tasks_that_were_never_let_in_are_in_the_books`. The tester's
script holds, with its trigger and without.

**Cost.** None.
