# A storage node that is away for 7 s together with the leader has its files read again

**Open.** It now shows only while work waits for tape, and where a mount takes under 11 s. A model tester found it on real processes.

**Cause.** A new leader does not know what an unheard node holds, so it orders no read at all until it gives that node up. It did that after the time of one mount.

**Tried.** It now waits the full 11 s for as long as that idles no slot: while every campaign that can run has tasks ready, or none left to start, and none waits for a plan. The tester's script holds, with its trigger and without.

When slots do wait, the leader must choose between two promises: that only tasks with an input on that node wait, and that a short fault costs no read. It keeps the first. Keeping both needs a record of every placement, which [would tax every read](../presence.md).

**Test.** Three tests of a new leader's patience in `tests/core/buffer/test_copies_last.py`. In `tests/core/test_scheduler_known_issues.py`, `test_a_new_leader_that_has_idle_slots_has_as_much_patience_with_a_node_as_the_last` is expected to fail. So is `a_new_leader_orders_reads_while_it_waits_for_a_node_that_holds_nothing`, which shows the other side: the first read comes after 11 s, and at once if only the node or only the leader is lost.

**Cost.** After the loss of a machine with both, drives that mount in under 11 s can idle for up to that long. Since the leader first waits for its workers, slots can too, for up to 3 s in place of 1.5.

**Looked at again, and left.** Take two sites that differ only in whether the absent node has a certain file. Their logs are equal, so the new leader does the same in both.
If it reads the file within 11 s, one site reads it twice. If it does not, the other's task waits for a node that has none of its inputs. The tape service could tell them apart only
by remembering every delivery, and it hears of no delete. So without a record of placements the choice is all that is left. Nothing is deleted by it, and it is made only where a second read is quicker than the wait.

**Tried once more, in the simulator:** always waiting the whole 11 s. With mounts of 2 s and idle slots, the time in which no read at all is ordered rose from 3.0 to 11.0 s. That stops tasks
which have no input on the node, and so only breaks the other promise. It was not kept.
