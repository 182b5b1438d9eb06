# A sum that was suspended during a redo came back as two tasks

Found by a model tester, on real processes.

**How it showed.** In a chain of two steps, a redo gave one output a second file. The sum was suspended, or waited for its shared file. It ended with totals of 2 and 5, not 7.

**Cause.** The feeder dissolves a task whose input has been dissolved, and does not run for such a step. The former does, and closed a group of the new outputs alone.

**Fix.** That of [the split group](redo-splits-a-group.md): the former dissolves the group's task itself.
Stopping the former whenever the feeder stops was not built. It would have missed a task that is deferred or held.

**Test.** `test_a_sum_that_is_suspended_during_a_redo_stays_one_task`, in `tests/core/steps/test_former_whole_groups.py`.

**Cost.** None further.
