# After a redo, an intermediate output that had no file for its step was deleted unread

**How it showed.** A model tester found it. One output of a group came back under another file name. The task ran
on the others, the output was deleted, and the manifest still named it.

**Cause.** An output counted as read once the task that named it had committed, whether or not it had given that
task a file.

**Fix.** Such a task is [dissolved](redo-more-files-never-read.md). The output is then passed over and stays,
as in a first run, and the manifest names only what was read.

**Test.** In `tests/core/steps/test_cascade.py`, `an_output_that_now_has_no_file_for_the_step_stays`. The
tester's script holds, with its trigger and without.

**Cost.** The task gets a new name.
