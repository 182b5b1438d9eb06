# A lack of room that passed by itself closed a step's group early

Found by the model that fixed [the pacing count](restore-leaves-pacing-count-on-nodes.md). On a loaded machine that script's control failed in
three runs of four, and in one of three without that fix: one group of 10 became 3 and 7.

**Cause.** By the code: a node frees the room of used outputs a little after the leader has deleted them, and reports it up to a second later.
An attempt that it refused meanwhile counts as waiting for room until it ends. If the step ran dry in that moment, its group was closed.

**Fix.** The lack of room has to last 5 s. Once one has, the area is taken to be too small, and later groups close at once.

**Test.** `tests/core/outputs/test_room_lag.py`, which failed without the fix.

**Rerun.** The control then held in four runs of four, and the script in two of two.

**Cost.** 5 s for each campaign and leader, where the area really is too small. A node that takes longer to free the room still closes a group.
