# Three owners' held requests took a healthy production's reserve

A model tester found it at 81d249f5, with a script of this name. 99,000 of 99,999 usable bytes stood idle, and the production stopped for good.

**Cause.** A campaign that held no room could take the others' reserves for its first task. Each party had a limit, and their sum had none.

**Fix.** Every booking leaves the other campaigns' lanes, and the door. [lanes](../lanes.md) has the design.

**Test.** `tests/core/recall/test_lanes.py`, `test_many_owners_held_requests_do_not_stop_a_production` and `test_they_leave_the_door_to_a_newcomer`.
