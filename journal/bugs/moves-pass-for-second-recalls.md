# The checker took inputs that were moved for a slow worker for second recalls

Found by a model, in the lab's `partial`, while it [timed `status`](../stalls-on-starved-cores.md).

**How it showed.** `no_rereads` broke 61 times in one run with a muted and a slow worker, and 10 times in another. 0.4.0 kept it in three runs of three.

**Cause.** Since 0.4.0, a task that keeps being handed back has its inputs moved from the nodes that its worker complains of. The checker knew a move only from a node that stops.
In the second run, tape's journal has one read of each of those files. The first run's record was not kept.

**Fix.** The checker also takes a second copy for a move while a worker's link to storage is struck, or an alarm says that it still shuns the node. At first any fault of a worker was enough, for a minute, which [was too wide](../review-of-later-test-changes.md). As before, the first copy must still be there, and tape's journal must have no second read.

**What failed.** To excuse moves only during the fault left nine of the ten, since the worker's complaints outlast it. To move nothing while another worker suits the task was weighed:
the idle worker that complains is then given the task again and again, which is the wait that the moves end.

**Test.** The cases with `w1` in `tests/checker/test_tape_reads.py`.

**Cost.** None to the product.
