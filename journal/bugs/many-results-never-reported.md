# A worker with 72 large results lost its link three times a second

A model tester found it on real processes. It took no other work either.

**Cause.** That of [the kept results](kept-results-too-large-to-report.md).

**Fix.** The same.

**Test.** `tests/net/test_parts.py`, `test_a_worker_hands_in_all_that_it_kept_through_an_outage`. It fails on e457525.
The tester's script now holds, with its trigger and without.

**Cost.** The same.
