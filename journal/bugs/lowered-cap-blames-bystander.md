# After the cap was lowered, `why` told a campaign that held nothing to suspend itself

**How it showed.** A model tester found it. The cap was lowered below what one campaign's half-read tasks held, and
[all work stood](lowered-cap-stops-all-work.md). For another campaign, `why`, `wait` and its alarm advised its own suspension,
which freed 0 B, and named no blocker.

**Cause.** `why` passed the asking campaign to `too_small` as the one to suspend. The site's alarm had its own list: the last three
with several inputs a task, whatever they held.

**Fix.** Both use one list: the campaigns that do not fit by themselves, then those with several inputs a task that have the most
staged. The others among them are the `blockers`.

**Test.** In `tests/core/plan/test_splits.py`, `after_the_cap_is_lowered_the_advice_is_to_suspend_the_campaign_that_holds_it`. The
tester's script now holds, with its trigger and without.

**Cost.** None known. `blocked` stays false, since the same words are used while a node is briefly away.
