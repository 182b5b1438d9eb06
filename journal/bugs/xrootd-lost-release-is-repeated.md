# After a broken connection, XRootD got a release or a stage twice

Found by a model tester, on real processes.

**How it showed.** A second `prepare -e` took another user's pins. A second `prepare -s` left pins that `library pins` did not list (`xrootd-lost-stage-leaks-unlisted-pins`).

**Cause.** `xrdfs` connects again, repeats the request and exits with 0, so the gateway never saw a lost reply.

**Fix.** The client logs "Retrying request" just before it does that. It is the only line of its topic at level Info, in the source of 5.4.0 and 5.9.2. For these two calls that line alone is logged, to a file that is past `ulimit -f`. So the kernel ends the client before it resends, and the gateway sees a lost reply.

**Test.** `test_a_call_that_counts_pins_is_not_sent_again_when_its_connection_breaks`, in tests/tape/test_xrootd.py, with the real client.

**Cost, and what else was considered.** This is a trick, and the test guards it. No setting turns the repeat off: `IsRetriable` excepts only opens, and `XRD_CONNECTIONRETRY` counts anew after each login. Reading the log and then killing is a race, and a relay that takes one connection breaks the check of TLS's host name.

**What that missed** (`release-through-redirector-is-repeated`). A redirected request is retried at the redirector, without that line, and no other line is logged only then.
So these calls also get just the redirects that they need. A harmless cancel [counts those](restart-behind-redirector-repeats-release.md) at first, and after each lost reply. `test_a_redirected_release_is_not_sent_again` has one manager and two.
The count, and the full log, have [since been replaced](busy-answer-behind-redirector-leaks-pin.md).

**Since replaced** by [a client of our own](../xrootd-client.md).
