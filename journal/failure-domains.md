# Two copies in two failure domains

**Problem.** Workers and repairs chose nodes at random. A model tester lost one of three machines, each with two storage nodes, and
with it 16 and 11 of 200 committed outputs. There was no way to say which nodes share a rack.

**Design.** Each storage node has a *domain*, and every rule that said "two nodes" now says "two domains": the worker's choice, the
commit, dispatch, repairs, drains, spares and the output area's capacity. `core/peers/domains.py` draws them: racks if there are
two, else hosts, else single nodes. So a one-machine cluster is no special case anywhere else.

A node tells its rack in its hello, and the log keeps it. The leader's own `cluster.toml` could not serve: a node may be added
without the coordinators knowing, and two leaders with different files would move outputs back and forth. A catalog of 0.3.0 needs no
migration, since it has each node's URL, and the default is the host.

Two good copies in one domain are one more *need*, between a drain's move and a missing copy. Needs are now read from a table by
pair of holders. That matters, since with shared racks every new leader has to scan all outputs, which it could skip while all nodes were well.
For each output, in CPU time over three runs on a busy machine, the old lookup by worths took 3.7 to 4.8 ns, a table with two indexes 6.3 to 6.5, and the
flat table that is used 2.0 to 2.3. So the lookups for 300 million outputs cost a new leader about 0.7 s.

## What a commit needs while the other domains are out

| rule | a cluster of two racks, with one down | why not |
| --- | --- | --- |
| two domains if two are up | goes on | a rack that is only paused, and then the loss of the other, lose confirmed outputs |
| the same, once the absent rack is written off | waits 60 s | the same loss, 60 s later |
| **two domains if two are in service** | waits, and `why` names the drains that would go on without it | chosen |

These were reasoned through, not timed. The third treats a rack as a node always was: with two nodes and one away, nothing ever
committed. It is also the only one under which "no single rack's loss loses an output" needs no footnote. Three racks never wait for one.
A drain was already a recorded, reversible "count this node out", so no new setting was needed.

A *repair* does fall back on the same rack, since two copies there beat one. It then counts as unspread, and moves when it can.

**Cost.** Two racks hold as much as the smaller does. A move leaves the old copy as a spare until a node lacks room, so that there
are never fewer than two good copies, and no new kind of delete.

## What had to change besides

- A repair round ran to its end. A move of every output can take days, and a copy lost meanwhile would have waited for it. Moves now
  give way when a copy is newly lost. A copy that merely *stays* missing does not stop them, or one hopeless output would starve a drain.
- The spare on the fullest node used to go. That may be the only copy in its rack, so one of the two in the same domain goes.
- A node whose output area has no size is no domain. Otherwise a rack of buffer-only nodes would stop all commits.
- A rack counts once one of its nodes has joined. One that is only configured cannot be drained or destroyed, so it could stop work for good.

## Witnesses

`init` takes the racks' nodes in turn. Five witnesses in two racks put three in one, whose loss stops the log, so it takes six
where that evens them. An existing cluster's list is in its `cluster.toml` and is left alone; `witnesses_unspread` names a better one.

## Checks

The trials' fault `rack_lost` powers off, wipes or destroys a rack, or moves a node to another. They check each commit's racks
against the log, that a rack lost while the leader calls all well takes no output, and that all are spread in the end. Their first
failures were the check's own: nodes added during a trial have no rack, and it took them for one. The checker's part `racks` does the like
on real processes: with two of four nodes powered off, wiped, paused for 83 s and wiped again, all 32 checks held over 6,142 commits, and the
longest time without one was 1.4 s. A cluster of 0.3.0 with two hosts and 3,000 outputs had them all spread at the first look after its upgrade, within 6 s,
and all were fetched after one host was wiped.

Adding the fault reshuffled the faults of every production trial, so later faults are now drawn apart there too.
`a_redo_reaches_as_far_in_small_slices` still met no repeated task: its six seeds had met just one in 0.3.0, by chance. No check
failed. It now plays those six, and then further seeds until it meets one.
