# A worker that missed one node of three kept its tasks, if another was full

Found by a model tester, on real processes. [The fix for racks](worker-cut-off-from-a-rack-swallows-tasks.md) had left it.

**Cause.** A domain counted as in the worker's reach whether or not it had room.

**Fix.** The same question is asked of three sets: all nodes, those that are not full, and those that have not lately refused an output. The last is for outputs that are too large for a node which is not yet full.
A set with under two domains says nothing, since no worker would do better.

**Test.** `test_a_worker_keeps_no_task_if_one_of_the_two_nodes_that_it_reaches_lacks_room` in `tests/core/tasks/test_silence.py`.

**Cost.** Meanwhile that worker gets no task at all, even one whose output would fit.
