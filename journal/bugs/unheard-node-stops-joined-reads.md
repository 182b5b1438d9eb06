# Under a new leader, an absent node stops tasks that would fit without it

**Open** in part: see the end. A model found it while it checked "only tasks with an input there wait" against the code. It showed on the real core in virtual time, and neither it nor the fix was run on real processes.

**How it showed.** One campaign's tasks need the room of a node that is down, and then the leader changes. Another campaign, with two small inputs a task, got no read until
that node was back or written off, which takes 60 s by default. Under the old leader it finishes, and so does one with one input a task under either.

**Cause.** The fixed order counts on that node's room, and a leader that has never heard the node cannot count the copies that lie in it. So it [ordered nothing on that plan](../waiting-for-room.md).
It does not even know which of the fixed orders is the one that fits.

| option | verdict |
| --- | --- |
| Keep the order, and count the node as full of early files | Not built. The turns that need the node then have nothing to spare, so nothing after them is granted |
| A second order for the live nodes alone, unrecorded | Not built. If the leader changes half-way, the files read for it may rule out every fixed order |
| Put first, in the log, whole chains of tasks whose files all fit at once beside a full node, and read for no others: chosen | They share no file with the rest, so each later turn stays as it was, in whichever order fits. When they are done, the next are chosen |

The code is `core/plan/unheard.py`. Shares do not move, so the cap is not touched.

**Tests.** `tests/core/plan/test_unheard.py`. All failed without the fix, two without the record in the log, and one without the limit on what is read.
On 170 random small sites, with further failovers and pauses, a fixed order fitted once the node was back, and all campaigns ended. The new path ran on four fifths of them.

**Cost.** One more plan and one record for each batch, while such a node is unheard. No benchmark has that.

**What still waits.** A chain of tasks, linked by shared inputs, whose files do not all fit at once; one hot file makes a whole campaign such a chain. Its proof would have to hold for every fixed order, from every
point at which it might stop. So do all tasks, if others were put first earlier and do not fit in this way, or if the node still holds a share that it should give up.
`test_a_new_leader_reads_for_a_long_chain_that_fits_without_a_node_that_it_has_not_heard`, in `tests/core/test_scheduler_known_issues.py`, is expected to fail.

**The fix made a bug.** A model tester paused the small campaign first, on real processes. The new leader read ten files for it, and the wide one then never fitted, with every node back. Tasks were chosen by size alone.
Chains with a task that cannot run are now left out, and the plan is made again when their campaign can. The last two tests in `tests/core/plan/test_unheard.py` show both; the first failed without it. A pause *after* those reads still holds their room, as it does for any first task.
