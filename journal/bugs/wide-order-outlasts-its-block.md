# A wide order outlasts the block that it was made for

**Open.** A model engineer found it with `bench/compare.py 6108 --no-deadlines`. That site took 24.6 days, and takes 135.6 since [the lanes were changed](../lanes-without-idle-room.md). Every campaign still ends.

**Cause.** A pool is down on day 1, so the line gives way to an order that has its campaigns last. They share files with the third campaign, so that order is 88 to 95% of the cap wide, where the old one was 4%.
It stays in force when the pool is back. The limits on pins go by the line's width, so pins take 91% of the buffer, and at most one drive of six reads for most of the time.

The rule is older than the lanes. Before their change, the buffer was fuller when the pool went down, and the line did not give way. Probably the wide order could not be proven then. Undoing any one of the three changed budgets does not bring that back.

**A cure, not yet taken.** [no_wide_orders.patch](../../bench/alternatives/no_wide_orders.patch) refuses an order that is over half of the cap and over eight times the old width. The site then takes 24.5 days.
It passed tests/core/recall, tests/core/plan and the trials of sick sites. The scheduler's other slow tests were not run. It may make a campaign wait for a sick sharer where it now runs.
A better cure would go back to the narrow order when the block ends.

**Test.** None yet. The command above shows it.
