# A leader that died during `inventory correct` left the file's tasks deferred for good

A model tester found it on real processes: the command's repeat exited 0, and 99,999 tasks stayed deferred.

**Cause.** The record defers the tasks, and the wish to let them in again was only in the leader's memory. The later sweep would have rescued them, had it not been spent.

**Fix.** A new leader derives the wish: deferring a task raises its floor, so a deferred task whose floor is no higher than that of an input's correction has not run since. That also mends catalogs that are stranded already.
The suggested fix, a fresh later sweep, would have made the tasks wait for every other campaign's sweep.
**Cost.** A new leader makes one pass over the inputs of each campaign with deferred tasks, if the inventory was ever corrected.

**Test.** `tests/core/campaigns/test_corrections_of_staged_files.py`, `test_the_next_leader_lets_in_the_tasks_that_a_correction_deferred`. The script holds, with its trigger and without.
