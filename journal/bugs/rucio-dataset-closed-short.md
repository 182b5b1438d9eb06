# `register` closed a dataset that lacked tasks' files

**Found** by model testers, with a real Rucio server: 4 of 12 files, when an intermediate campaign got its destination late, and 3 of 4, when a redo came during a slow pass. Both exited with 0.

**Cause.** It went by the campaign's ending alone, and read that only once.

**Fix.** Each pass counts the tasks that have no delivered output that stands. Datasets are closed only if there is none, and a closed dataset that lacks one is opened again.
The ending is read again after each pass.

**Tests.** `tests/client/test_registration.py`, `no_dataset_is_closed_while_a_task_has_no_delivered_output` and `a_redo_during_a_pass_leaves_the_dataset_open`.
