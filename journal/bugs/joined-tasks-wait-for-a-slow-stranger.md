# Campaigns that kept each other's room stood still until an unrelated production ended

Found by the trial of sick sites, on seeds 601 and 635 of `tests/trials/sick.py`.

**How it showed.** Half of a buffer of 30 files was free, and all of it was reserved, in parts too small for any campaign's next read. Nothing was read for them in 9,000 s.

**Cause.** The last resort, which reads for the guard's first task, waited for the whole site to be at rest. A production that shares no file with them, and runs one task at a time, never is.

**Fix.** It now waits only for the campaigns that the proof counts. While others go on, it needs a first task whose campaign is healthy, idle and held up by nobody, and whose files fit beside those others' reserves.

**Test.** `test_wide_tasks_that_keep_each_others_room_do_not_wait_for_a_slow_stranger`, in `tests/core/recall/test_admission.py`. One of its two cases failed without the fix.

**What else was considered.** Lifting all budgets, as at a site that is wholly at rest, would give the production's reserve to campaigns that may then fall sick. Counting only the free room cured 635 and not 601, where the production held more than its reserve.
