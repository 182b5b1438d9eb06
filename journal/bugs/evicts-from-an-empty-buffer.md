# `keep_for = "started"` evicted files from a buffer that was mostly free

A model tester found it at 81d249f5, with a script of this name. 19 of 25 claimed files went, though nothing waited for room.

**Cause.** At most a 16th of the cap was kept of spare files, at all times.

**Fix.** That limit holds only for an hour after half the buffer was in use, or a campaign that can run was refused.

**Test.** `tests/core/recall/test_lanes.py`, `test_a_lenders_files_stay_while_room_is_ample`.
