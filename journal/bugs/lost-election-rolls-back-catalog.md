# After a follower had lost a bid for the lead, the next full restart rolled the catalog back to that moment

Found by a model tester.

**How it showed.** A leader stalled for a lease, a follower's bid came too late, and work went on. After `down` and
`up`, with every disk intact, the cluster was ready and had no campaign. `backup --from-disk` gave entry 9 of 47.

**Cause.** etcd writes a transaction to every member's log before it compares. A bid holds a head with the next epoch
and the old sequence number, so a lost one left that frame on all disks. `salvage` takes the greatest head, and heads
were ordered by epoch before sequence. The frame beat every later head, and the witnesses' mark too. The model of the
gate could not see it, since it trusts etcd within a generation.

**Fix.** Heads are ordered by generation, then sequence, then epoch. A generation has one log, and a leader has one
append in flight, so every head that is ever sent lies on that log or one entry past it. The longer log thus holds all
that was acknowledged, and the epoch only has to tell a refused entry from the one that replaced it.

Two things follow. The greatest epoch need no longer be the chosen head's, so the gate takes it from all heads and
marks, and the seed keeps it. And a deposed leader's refused entry can win over a successor that has appended nothing,
so every term now begins with an empty entry, before the leader does anything else.

**What was tried.** The suggested fix was to send the new head in a second write, once the claim had won. That does
nothing for disks that already hold such a frame, and an upgrade is a full stop: the very trigger. Dropping only those
heads that a longer log of an earlier epoch refutes fails when exactly one entry follows the bid, which is the likeliest
case and looks just like a bid that won. Lifting the chosen head to the greatest epoch fails too: on a lagging disk it
could make a refused entry tie with a real one.

**Tests.** `tests/consensus/test_history_refused.py`, on real etcd and on the earlier release's frames, and
`tests/coordinator/test_leader_first_entry.py`. `test_stored.py` asserted that a log which is longer by any amount loses to a
later epoch. No generation can hold that; it now asserts it of the one refused entry, and of a later generation.

**Rerun.** The tester's script holds, with its trigger and without. The same scene was also played on e457525, stopped
with `down`, and started with this release: e457525 reads that disk to entry 13, this release to 46, and all ten commits
were there.

**Cost.** One more append at each failover. A head has one more field.
