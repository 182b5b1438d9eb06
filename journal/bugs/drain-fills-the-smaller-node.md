# A drain that could not fit was accepted when one of the other nodes was large

**How it showed.** A model tester found it. One staying node had a large area and the other a small one. The drain filled the
small one, never ended, and stopped all dispatch.

**Cause.** [Our check](drain-fills-the-others-for-good.md) summed the others' room, but no node can take an output whose other
copy it has.

**Fix.** For each staying node, the outputs that it shares with the draining ones must also fit on the rest.

**Test.** In `tests/core/outputs/test_room.py`, `a_drain_is_refused_if_its_outputs_would_fill_the_other_nodes`. The tester's
script now holds, with its trigger and without.

**Cost.** A look through all tasks, unless the drain plainly fits.
