# One task on an unreadable cartridge stopped the rest of its campaign

A model tester found it on real processes. Each task took 55% of the buffer, and the held one was first in the fixed
order.

**Cause.** As in [the room kept for a sick campaign](guard-kept-for-sick.md), which has the fix.

**Test.** `tests/core/plan/test_blocked.py`,
`test_a_held_task_that_is_first_in_the_fixed_order_stops_no_other`. It fails without the fix. The tester's script now
holds, with its trigger and without.
