# A long command gave up at once at its second failover

A model tester found it on real processes. A `submit` that waited for a sleeping tape service met two failovers 35 s
apart, and exited with 4.

**Cause.** `Transport.with_leader` counted its 30 s from the call's first failure.

**Fix.** A failure after a leader has had the request for 5 s begins a new outage.

**Test.** `tests/client/test_transport_patience.py`. It fails on e457525. The tester's script now holds, with its trigger and
without.

**Cost.** A call that always fails slowly is tried for longer.

**On the way.** Renewing without end would repeat for ever a request that itself kills the leader's bulk process. So a
call gets five outages.
