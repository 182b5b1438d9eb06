# A front that answered `200 {}` made the gateway forget its pins

Found by [the gateway's trial](../gateway-trial.md).

**How it showed.** Pins stayed for good, and `staged_bytes` was passed. A model tester had seen the rows once, on real processes.

**Cause.** `{}` passed for a request with no files, for a release and for a ping. Any empty answer passed for a cancel.

**Fix.** A ping that gets `{}` has failed. An empty poll, a release and a cancel count only if a ping then works. If the ping is refused, the site must list the request.

**Test.** Seeds 30, 85, 480 and 6214 in tests/trials/test_gateways.py.

**Cost, and what else was considered.** One more request for each cancel. Refusing `{}` outright was tried first, and failed the test of a site that is slow to list a request. That test's site also gave `{}` for unknown requests, as only a front does. It now gives that for its own alone. A front that goes away between a call and its ping still deceives.
