# Campaigns that ended with an abandoned task kept their seats

Found by a model tester, on real processes.

**How it showed.** After 100 of them, no campaign with several inputs a task ever started. Neither `cancel` nor a restart helped.

**Cause.** A seat went with the phase `ACTIVE`, which such a campaign keeps so that `retry` works. Tasks that are deferred for good did the same.

**Fix.** A seat goes with need: claims, a wait for some, or an open intake. Seats are not stored, so a catalog that is stuck goes on after the upgrade.

**Test.** `test_a_campaign_with_no_claims_has_no_seat_until_it_is_retried` in tests/core/recall/test_requests.py.

**Cost, and what else was considered.** Such a campaign stays live, as a request with nothing to read. Stopping it outright was dropped, since `let_in` and the later sweep both go by `live`.
