# Behind a redirector, nothing was staged if the server refused to cancel an unknown request

Found by a model tester, on a real XRootD manager and server. A fix in this round had caused it.

**Cause.** [Redirects were counted](restart-behind-redirector-repeats-release.md) with such a cancel. After "not found" the client goes back to the manager, so no number of redirects seemed enough.

**Fix.** [The probe is gone](busy-answer-behind-redirector-leaks-pin.md).

**Test.** `test_a_redirected_call_needs_no_other_request`, in tests/tape/test_xrootd.py.
