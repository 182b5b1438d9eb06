# A campaign that was queued behind a paused one got no pilot, and no yield

Found by a model tester, on real processes.

**How it showed.** Nothing ran until a person acted.

**Cause.** Others yield only to a campaign with workers, and a queued one wanted no slot.

**Fix.** It wants one slot while some sick campaign may yield.

**Test.** `test_a_campaign_that_is_queued_behind_one_that_may_yield_asks_for_a_pilot` in tests/core/recall/test_requests.py.

**Cost, and what else was considered.** One idle pilot meanwhile. Yielding to a campaign with no workers was dropped: it would cost a second read for one that may never run.
