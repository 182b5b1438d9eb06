# Lanes for tasks that were far off or abandoned stopped a newcomer

A model tester found it at e9992cf2, with the scripts `idle-lanes-stop-a-newcomer` and `abandoned-task-keeps-its-lane`. Two slow productions each had a last file of 40% of the cap. A newcomer of 25% waited with 63% free, and no alarm.

**Cause.** A lane was as large as the largest task in the campaign's index. That task may be weeks away, committed or abandoned.

**Fix.** A task that is larger than the campaign's mean and a quarter of the cap, or an eighth beside a backlog, counts only in its turn. [lanes.md](../lanes.md#lanes-that-stood-idle) has the options and the cost.

**Test.** `tests/core/recall/test_lanes.py`, `test_no_lane_is_kept_for_a_large_task_that_is_far_off_or_abandoned`.
