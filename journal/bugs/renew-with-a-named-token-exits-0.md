# `renew` in a bundle exited with 0, and overwrote the bundle's token

Found by a model tester, on real processes.

**How it showed.** A reader's `renew operator` succeeded and changed nothing at the cluster. A viewer's destroyed its only token. A reader's `backup` exited with 2, not 5.

**Cause.** `renew` did not ask whose folder it was in, and `backup` saw only a missing file.

**Fix.** `renew` needs an authority's key, or every role's token and digest. Both refuse with 5.

**Tests.** `test_a_bundle_renews_nothing` and `test_a_named_token_is_forbidden_a_backup` in `tests/net/test_renewal.py`. The script holds, with its trigger and without.

**Cost.** None.
