# Ended requests counted against their owner's room

Found by a model tester, on real processes.

**How it showed.** Her next request, for 1 kB, waited for as long as a production ran.

**Cause.** A booking was charged as its input bytes less those committed, which includes abandoned and deferred tasks.

**Fix.** `Requests._holdings` weighs the files that it claims now.

**Test.** `test_requests_with_no_claims_count_for_nothing` in tests/core/recall/test_requests.py.

**Cost, and what else was considered.** One more pass over each booking's inputs in a count.
