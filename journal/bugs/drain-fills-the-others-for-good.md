# A drain was accepted though the other nodes lacked room, and stopped all dispatch even once undone

**How it showed.** A model tester found it. One of three nodes that were 70% used was drained. The others went to 99%, the drain
never ended, and no task started before or after `--undo`.

**Cause.** A drain was reviewed for the buffer only.

**Fix.** It is refused, with the figures, if the outputs of all draining nodes would not fit under 85% of the others. Spares are
left out, by the campaigns' mean sizes.

**Test.** In `tests/core/outputs/test_room.py`, `a_drain_is_refused_if_its_outputs_would_fill_the_other_nodes`. The tester's
script now holds, with its trigger and without.

**Cost.** A node cannot be drained in part. Outputs that commit during a drain can still fill the others, as they would without
it.
