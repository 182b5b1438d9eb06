# With `keep_for = "started"`, a sick campaign came to hold the whole buffer

A model tester found it at 81d249f5, with a script of this name. Requests fed its tasks, which failed and were held. The second script, `keep-for-and-failovers-fill-the-buffer`, did it with a paused campaign and four restarts.

**Cause.** `Room.fits` set no ceiling beside a campaign that lends, as if its files could always be evicted. Those of started and held tasks cannot.

**Fix.** That shortcut is deleted. A lender's files count like any other's, and evictions make the room.

**Test.** `tests/core/recall/test_lanes.py`, `test_requests_do_not_feed_held_tasks_of_a_lender_until_the_buffer_is_full`.
