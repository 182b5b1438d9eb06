# A request that waited for a database stopped its owner's other requests

A model tester found it at 81d249f5, with a script of this name. All slots were idle and 74% of the buffer was free. `max_running = 1` did the same.

**Cause.** One party's requests shared a limit on all their backlogs, also those that wait for no slot.

**Fix.** They share a limit only on tasks that wait for a slot. The rest counts against the request's own limit, and the party's two fifths.

**Test.** `tests/core/recall/test_lanes.py`, `test_a_request_that_max_running_holds_back_stops_none_of_its_owners_others`.
