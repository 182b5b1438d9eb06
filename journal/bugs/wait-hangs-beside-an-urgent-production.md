# `wait` for a bad release went on for as long as an urgent production

Found by a model tester, on real processes.

**How it showed.** An untried host freed 238 slots, and none went to a probe. It was a regression of [this fix](map-is-cancelled-by-two-bad-hosts.md).

**Cause.** The probe that was awaited has no precedence, and the wait for it had no end.

**Fix.** A host is awaited only until it has finished an attempt that it got after the breaker tripped.

**Test.** `tests/client/test_waiting.py`: `a_busy_host_is_not_awaited_once_its_slots_have_gone_to_an_urgent_production`.

**Cost, and what else was considered.** Where the only sound host is kept busy by more urgent work, bad hosts could get a map cancelled, as in 0.4.0, until [the probe got precedence](urgent-work-lets-bad-hosts-cancel-a-map.md).
