# A step mixed datasets that files had been given after they were first listed

**How it showed.** A model tester found it. One task merged two datasets, which `inventory list` showed apart.

**Cause.** Moves and corrections never reached the catalog's column of datasets.

**Fix.** They do, and a step gathers anew the outputs that wait in groups.

**Test.** In `tests/core/steps/test_feeder.py`, `tasks_go_by_the_datasets_that_files_have_been_given_since`.
The tester's script holds, with its trigger and without.

**Cost.** Each move compares its files' datasets, and a change copies part of the column, on the leader's loop.
Tasks that have formed stay as they are.
