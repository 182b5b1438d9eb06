# Tasks that an open campaign had yet to let in vanished when it was cancelled

**How it showed.** A model tester found it. `wait` exited with 0, and the remainder was empty.

**Cause.** They were only in the longer task list, which the books, the manifest and the remainder never read.

**Fix.** All three read that list. The tasks are `open`, or `cancelled` after a cancel, and are in a step's
remainder too.

**Test.** In `tests/core/views/test_figures_endings.py`, `tasks_that_were_never_let_in_are_in_the_books`. In
`tests/cli/test_campaigns_step_books.py`, `tasks_that_wait_to_be_let_in_are_in_the_manifest_and_the_remainder`. The tester's
script holds, with its trigger and without.

**Cost.** None.

**On the way.** Adding them to the campaign at the cancel would not have mended a stored catalog, nor the manifest
before it.
