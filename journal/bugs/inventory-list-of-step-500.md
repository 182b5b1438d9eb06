# `inventory list --campaign STEP` failed with an internal error

**How it showed.** A model tester found it. The answer was a 500.

**Cause.** The step's rows were paired with its task list, which is empty.

**Fix.** It is refused, and the message names `outputs --remainder`.

**Test.** In `tests/cli/test_campaigns_step_books.py`,
`the_files_of_dissolved_tasks_leave_the_destination_as_the_new_ones_arrive`. The tester's script holds, with its
trigger and without.

**Cost.** None.
