# A storage node was sent the operator's token at each fetch

A model tester found it on real processes. It was a known issue.

**Cause.** The client showed its own token to whoever it asked.

**Fix.** It shows a stand-in: a hash of the token's digest (`security.fetch_token`). Storage nodes have the digests
already, so nothing stored changes. Coordinators do not accept it, and a named token's is revoked with it.

**Test.** `tests/cli/test_people_secrets.py`, `test_a_storage_node_is_shown_no_token_that_steers`. It fails on e457525. The
tester's script now holds, with its trigger and without.

**Cost.** Whoever has a token's digest can now read outputs. The machines that hold digests could already, with the
`node` token. A backup holds those of named tokens.

**On the way.** A ticket from the leader would have needed a key, a clock and a further request.
