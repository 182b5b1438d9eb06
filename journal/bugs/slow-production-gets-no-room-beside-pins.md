# A slow production gets no room beside many pins

A model engineer found it with `bench/compare.py 6102 --no-deadlines`. That site took 25.2 days. After [the lanes were changed](../lanes-without-idle-room.md), it did not end within 600 CPU-seconds.
From day 15 to day 28, where the trace stops, pins have 74% of the cap and hardly a drive reads. Whether it ends is not known.

**Cause.** A slow production leaves 3/16 of the cap to a quick one. That is now counted beyond the door, which makes a quarter. Pins may take the other three quarters, so the slow production has only its lane.

**Fix.** `Room` adds the door only while pins have at most half of the cap. Never adding it fails the test of site 1044.
With it and [the limit on wide orders](wide-order-outlasts-its-block.md), site 6102 takes 21.6 days, and site 1044 is unchanged.

**Test.** `tests/core/recall/test_room_beside_pins.py` checks the budget alone. Only the command above shows the stall.
