# After `resume`, one held task of the parent kept a whole group without claims

Found by a model tester, on real processes.

**How it showed.** The step's task stayed deferred, the parent freed the rest of the dataset, and 12 files took 21 reads.

**Cause.** The follower had no move for a deferred task whose parent's task is held.

**Fix.** Such a task is let in, and then held. Two cases must not take that move. A held task that has yielded would take its claims straight back. And in a group, "held" hid that another task waits for a queued redo, so prospects are now a set of bits and not the worst one.

**Test.** `test_a_group_with_a_held_task_gets_its_claims_back`, in `tests/core/steps/test_raw_behind.py`.

**Cost.** None.
