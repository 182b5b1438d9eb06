# Attempts that were running when their destination died filled the output area for every campaign

It was the part of [an earlier bug](r22-dead-destination-halts-all.md) that its fix left. A model showed it on real processes: 24 attempts ended together, and a campaign on other files then started no task in 120 s.

**Cause.** The leader only stopped starting tasks. It learns an output's size once that is stored.

**Fix.** Each storage node keeps a campaign with `drop` to 60% of the room that other outputs leave below 85%, and always lets one output in (`storage/pacing.py`). An attempt that is refused waits in its slot. After a typical run time, or 15 s, it gives that up if the campaign is held back and others have tasks ready (`core/steps/undelivered.py`). It runs again later, and uses no retry.

**Traps.** A node also counts outputs that do not wait for the destination, such as those refused during a replacing redo, which only further tasks can free. So if attempts wait while the leader finds no backlog, it tells the nodes to count afresh. Counting running attempts against the part, as for a step's parent, was rejected again: it would limit a sound campaign of long tasks to as many slots as its outputs fit the area. At first `why` blamed only a lack of room for such an attempt, which a test of refused redos caught; it now names the part too.

**Cost.** A field in a message to the nodes. Attempts that give way are run twice, also for a destination that is merely very slow.

**Test.** `tests/cli/test_settings_dead_destination.py`, on real processes, fails without the fix. It replaces an expected failure in virtual time, where nodes do not count bytes. `tests/core/outputs/test_room.py` checks what the nodes are told, also by a new leader.
