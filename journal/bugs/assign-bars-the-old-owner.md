# After `assign` of a large request, its former owner's requests got no room

A model tester found it at e9992cf2, with a script of this name. It came with the [lanes](../lanes.md). A request of two small files waited for good, with no alarm.

**Cause.** The room's survey counts a party's open bytes anew only while the party has a busy campaign. `assign` took the last one away, and the party kept its figure.
At two fifths of the cap, that figure refused all its requests. So none became busy, and nothing reset it.

**Fix.** A campaign that changes its party clears the figures of its former party and account. The next survey adds what their other campaigns hold.

**Test.** `tests/core/recall/test_lanes.py`, `test_a_request_that_is_assigned_away_no_longer_counts_for_its_former_owner`.
