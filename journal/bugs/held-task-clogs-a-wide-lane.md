# One held task stopped a production and a newcomer, with the buffer a fifth full

A model tester found it at e9992cf2, with the script `one-held-task-stops-a-production-and-newcomer`. The production had a held task of 20% of the cap, and a last task of 75%.

**Cause.** The held files counted in the lane of 75%, so the last task did not fit there. They could leave the lane only if the door stayed free too. The other 55% were still kept from everybody else.

**Fix.** A lane of over an eighth of the cap is emptied and laid anew once its campaign has held tasks and nothing open. Like any new lane, it may take the door, and keeps no room if it does not fit. See [lanes.md](../lanes.md#lanes-that-stood-idle).

**Tests.** `tests/core/recall/test_lanes.py`, `test_a_large_task_that_fits_beside_a_held_one_runs` and `test_a_lane_that_a_held_task_clogs_does_not_stop_a_newcomer`.
