# A healthy campaign beside sick ones stopped for good, with room for its next task

A model found it in random simulated sites. It was over its window, and the guard refused the one file that it was
owed.

**Cause.** A visit that waits for its campaign to catch up reported a lack of files in place of the lack of room. Only
a lack of room starts the rescue of the guard's first task.

**Fix.** The lack of room is kept.

**Test.** `tests/core/recall/test_budgets.py`,
`test_a_campaign_over_its_window_whose_debt_the_guard_refuses_is_rescued`. It fails without the fix.

**Cost.** None.

**On the way.** Of 100 such sites, the healthy campaign stopped on 8 before blocked tasks were put last, and stops on
4 now. Two of those 4 had finished before. In each, sick campaigns hold from 45% to 90% of a buffer of under 50 files,
and the rest is full or too small. `test_a_healthy_campaign_finishes_though_sick_ones_hold_half_the_buffer` is
expected to fail.
