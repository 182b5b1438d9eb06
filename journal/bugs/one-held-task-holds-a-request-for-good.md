# One held task put a request on hold for another request's sake

A model tester found it at 81d249f5, with a script of this name. 9 of 30 tasks committed. After the other request was cancelled, 20 more files were read, and never used.

**Cause.** One held task moved the request to the account of its sick kin, and the hold took that account's backlog for its own. Files were also read ahead for a campaign on hold.

**Fix.** Held tasks count in no shared account, and nothing is read ahead for a campaign on hold. A hold still does not end when another campaign frees room, since `wait` has ended on it. `resume` ends it.

**Test.** `tests/core/recall/test_lanes.py`, `test_a_request_is_not_put_on_hold_for_the_held_tasks_of_another`.
