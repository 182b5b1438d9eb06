# A request that came before its workers stayed queued

Found by a model tester, on real processes.

**How it showed.** It waited behind its owner's held requests, with idle workers and half the buffer free.

**Cause.** It was filed once, under the line that it had then. A failover, a pause, `assign` or a new priority left it as stale.

**Fix.** `Unbooked` keeps each request under its present line. Such a request also asks for one pilot, without which it would never be healthy.

**Test.** `test_a_queued_request_is_healthy_once_its_workers_have_come` in tests/core/recall/test_requests.py.

**Cost, and what else was considered.** A pass over the queued requests when workers come or go.
