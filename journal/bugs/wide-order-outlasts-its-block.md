# A wide order outlasts the block that it was made for

A model engineer found it with `bench/compare.py 6108 --no-deadlines`. That site took 24.6 days, and took 135.6 after [the lanes were changed](../lanes-without-idle-room.md). Every campaign still ended.

**Cause.** A pool is down on day 1, so the line gives way to an order that has its campaigns last. They share files with the third campaign, so that order is 88 to 95% of the cap wide, where the old one was 4%.
It stays in force when the pool is back. The limits on pins go by the line's width, so pins take 91% of the buffer, and at most one drive of six reads for most of the time.

The rule is older than the lanes. Before their change, the buffer was fuller when the pool went down, and the line did not give way. Probably the wide order could not be proven then. Undoing any one of the three changed budgets does not bring that back.

A wrong guess was that the lanes had a bad rule. With `with_blocked_last` turned off, the width stays at 4%.

**Fix.** The line does not give way to an order that is over half of the cap and over eight times the old width. The site then takes 24.5 days.
Such an order lets a sharer fill the buffer with files that the halted campaign claims, which is the gridlock that the order was meant to end. That sharer now waits, as the first promise allows.
A campaign that shares nothing still goes first, since the search then tries up to four campaigns first by themselves.

**Not tried:** going back to the narrow order when the block ends. An order within those two limits still stays in force.

**Test.** The last two in `tests/core/plan/test_blocked.py`.
