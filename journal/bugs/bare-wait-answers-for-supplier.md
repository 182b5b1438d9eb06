# `wait` with no name answered for a supplier or a redo, and not for the work that it belongs to

**How it showed.** A model tester found it. It exited with 0 where the step gives 7.

**Cause.** With nothing unfinished it took the latest campaign, and a supplier is declared after its step.

**Fix.** A supplier stands for its step. A redo stands for its root, and for the steps that have ended since it
began.

**Test.** In `tests/cli/test_campaigns_step_books.py`, `a_bare_wait_answers_for_a_step_and_not_for_its_supplier`. In
`tests/core/views/test_figures_endings.py`, `a_wait_for_no_name_answers_for_the_whole_of_which_the_latest_is_a_part`. The
tester's script holds, with its trigger and without.

**Cost.** The status has a field `supplies`.
