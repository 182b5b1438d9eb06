# A follower that was cut off honoured a revoked token for ever

Found by a model tester, on real processes, with the script `hunches/cut-off-follower-honours-revoked-token.py`.

**How it showed.** 80 s after the revocation it still answered 200 on `/v1/member`, `/v1/member/history` and `/metrics`.

**Cause.** It trusted its replica, whatever that one's age.

**Fix.** Coordinators poll each other anyway. A follower notes when its replica last had all that the leader had reported, and vouches for named tokens for 55 s from then. After that it answers 503.

**Test.** `tests/coordinator/test_node_tokens.py`.

**What failed, and wrong guesses.** Hearing the leader is no proof: the links may work while the log's own port is cut. The test has that case.

**Cost.** After a minute with no leader, a named token cannot ask a coordinator why it waits. The role tokens still can.
