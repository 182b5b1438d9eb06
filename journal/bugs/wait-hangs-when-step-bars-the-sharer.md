# `wait` never ended beside a sharer that a third campaign barred

Found by a model tester, on real processes.

**How it showed.** On an idle site, a campaign that its held tasks had stopped stayed `running`.

**Cause.** A sharer counted as able to read for it, unless that campaign itself barred the sharer.

**Fix.** At rest, a bar by any campaign that stands counts.

**Test.** `tests/core/views/test_awaited.py`: `a_sharer_that_a_third_campaign_bars_will_read_nothing_on_a_site_at_rest`, which sets that bar by hand.
