# A campaign that was queued behind a paused one had no alarm

Found by a model tester, on real processes.

**How it showed.** A group could have one campaign under way, and that one was paused. The next had no alarm while any other group read tape.

**Cause.** Its reason named the limit and no campaign, so anybody's reads excused it.

**Fix.** The reason names those that have the group's turns, and [the search for whom it waits](../whom-a-campaign-waits-for.md) follows them. A wait for a seat had the same mistake.

**Test.** `tests/core/views/test_awaited.py`: `a_campaign_that_is_queued_in_its_group_has_stalled_only_if_those_before_it_have`.

**Cost, and what else was considered.** `--yield-after` still does not end this wait: it withdraws claims, and a turn is none.
