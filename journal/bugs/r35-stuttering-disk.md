# A tape gateway whose disk only stuttered was relieved by chance, and had no steady alarm

It was in the project's own records ([standby](../standby.md#a-workers-disk)): with a disk that stalled for 0.9 s at a time, the lab's campaigns ran at 81% of their pace, and no standby took over.

**How it showed.** On real processes, with the file system frozen for 0.9 s at a time, a standby did take over in all of eight runs, after 4 to 20 s, since the stalls drifted against the probes.
But the complaint ended at the next few quick probes, and in seven runs there was no alarm afterwards.

**Cause.** A disk is at fault after four probes in a row that take over 0.75 s. A probe that begins late in a stall is quick, and starts the count again. Storage nodes are caught by races against
their peers, and a gateway's disk runs none.

**Fix.** The gateway also counts the ticks at which a probe of its disk is still waiting, while the storage nodes answer within one. At 28 of the last 40 it complains, until they are down to 10.
Counting misses in a window would not do: stalls that keep step with the ticks may cause none.

**Test.** `tests/storage/test_lookout.py`, `test_a_tape_service_says_that_its_own_disk_stalls_for_a_second_at_a_time`, was expected to fail, and passes. `test_other_stutters_are_no_fault` has the disks that must stay in use.

**Rerun.** In three runs the standby took over within 3 to 11 s, and the alarm stayed. With no stalls nothing changed.

**Cost.** A gateway whose every fsync takes over a quarter of a second, beside quick storage nodes, is now relieved too.
