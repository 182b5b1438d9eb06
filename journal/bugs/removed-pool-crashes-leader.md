# A pool taken out of cluster.toml ended the leader

A model tester found it on real processes. A running campaign still named the pool. When one of its tasks outlasted a
worker, the leader ended with `KeyError: 'old'`.

**Cause.** `place_outlasting` looked up each of the campaign's pools among the site's.

**Fix.** It skips those that the site does not have. A campaign with none left stalls with "there is no worker in"
them.

**Test.** `tests/core/test_engine_long_steps.py`, `test_a_campaign_may_name_a_pool_that_the_site_no_longer_has`. It
fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** None.
