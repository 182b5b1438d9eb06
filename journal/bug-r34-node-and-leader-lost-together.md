# A storage node that is away for 7 s together with the leader has its files read again

**Open.**

A model tester found it on real processes. It shows only where a mount takes less than that.

**Cause.** A new leader waits for a node that it has yet to hear only as long as a mount takes, since it orders no
read at all meanwhile.

**Tried.** Only thought through. Waiting the full 11 s would stop all reads for that long whenever one machine with
both is lost, which on a fast library costs more than the reads.

**Test.** `tests/scheduler/test_open_bugs.py`, `test_a_new_leader_has_as_much_patience_with_a_node_as_the_last`, is
expected to fail.
