# `limit --lift` was offered for a task that the whole cap could not hold

**How it showed.** A model tester saw it, with a limit of 300 kB, a cap of 450 kB and a task of 600 kB.

**Cause.** The command was offered whenever the limit was below the cap.

**Fix.** A campaign that fits no split of the cap, which is judged with no limit, is not given it. One that only the limit keeps
out still is.

**Test.** In `tests/core/plan/test_splits.py`, `a_limit_is_not_blamed_for_a_task_that_the_whole_cap_could_not_hold`.

**Cost.** Where a drain and a limit are both in the way, the lift is named only once the drain is undone.

**The site's alarm,** `buffer_too_small`, went on offering it under any limit that binds. It now does so only if the size that its message names is within the cap
(`the_alarm_offers_no_lift_that_would_leave_the_buffer_too_small`). Asking whether some campaign is too large for the cap was tried first, and misses half-read tasks that hold more than a lowered cap.
