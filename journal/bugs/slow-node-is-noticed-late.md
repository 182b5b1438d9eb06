# A node that is only slow is noticed late, and a `submit` waits for that

**Open.** A node that passes its probes takes 4 to 10 s to be noticed, and the promises say about 2. A `submit` that needs its answer waits as long.

**Found** in [the lab](../slow-nodes.md), and by a model that reviewed the promises.

**Cause.** A late call starts races, and a complaint takes three losses in a row, each of 0.75 s at least. The 4 s of a `submit` then began only with the complaint.

**Fix, in part.** The 4 s count from when the node was asked, or from when it was lost if that was earlier. So the wait is the longer of the two times, and no more their sum.
A node that is noticed within 4 s, as a paused or hung one is, no longer adds to it.

**Considered, and not built.**

- One lost race would be in time. But one stall of 0.75 s on a sound disk would then take a node out of use.
- Writing off the deletes of a node that is up, after 4 s, closes its connection. A node that is merely [behind with its removals](../barriers.md) would then list all its copies anew at each `submit`.

**Tests.** In `tests/core/peers/test_roster.py`, `test_the_time_that_a_node_took_to_be_noticed_counts_towards_the_wait` failed without the fix. The next one is expected to fail, and so is one in `tests/storage/test_lookout.py`.
The fix was not timed on real processes.

**Cost.** A node that has owed an answer for 4 s has its deletes written off as soon as it is suspect, even briefly. Only files that it had been told to delete can be read again for that.
