# After an outage behind a redirector, a release was sent twice again

Found by a model tester, on real processes.

**How it showed.** It took 8 s without the server. Also, `library check` failed behind two redirectors (`check-fails-behind-two-redirectors`).

**Cause.** [The limit on redirects](xrootd-lost-release-is-repeated.md) rose whenever a call and a probe ran out of them, as both do in an outage. Each rise failed one call.

**Fix.** The redirects are counted before the call, downwards from a number that reaches a server.

**Test.** `test_an_outage_behind_a_redirector_leaves_no_redirect_to_spare`, and `test_a_redirected_release_is_not_sent_again` with two.

**Cost, and what else was considered.** One cancel of an unknown request for each start or lost reply, and about ten behind two redirectors.

**Since replaced.** The probe [stopped all reads at some sites](refused-probe-behind-redirector-stops-all-reads.md), and is gone.
