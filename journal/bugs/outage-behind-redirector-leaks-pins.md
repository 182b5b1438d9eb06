# Releases made while the server behind a redirector was down left their files pinned

Found by a model tester, on a real XRootD manager and server. 0.4.0 did the same.

**Cause.** The client ended with "Redirect limit", which passed for a lost reply though it had never connected.

**Fix.** [Its last error is now read](busy-answer-behind-redirector-leaks-pin.md), so the release waits for the server.

**Test.** `test_a_redirected_call_needs_no_other_request`, in tests/tape/test_xrootd.py, ends with such an outage.
