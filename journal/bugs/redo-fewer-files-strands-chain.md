# After a redo whose outputs had fewer files, valid files never got through the later steps

**How it showed.** A model tester found it. The spare tasks of the first step were abandoned, and each task of the
next that read one was held for good.

**Cause.** A task with nothing to read was abandoned, and a task with any abandoned source could never run. The
same followed when the owner gave up a task of a redo.

**Fix.** Both are now [dissolved](redo-more-files-never-read.md), and what stands forms new tasks.

**Test.** In `tests/core/steps/test_cascade.py`, `fewer_files_get_through_the_whole_chain`,
`a_step_ends_without_what_a_redo_gave_up_and_takes_it_in_after_a_retry`. The tester's script holds, with its
trigger and without.

**Cost.** Cancelling a redo dissolves the tasks that waited for it. The step then ends incomplete, where it was
held, and a later redo gives them new names.
