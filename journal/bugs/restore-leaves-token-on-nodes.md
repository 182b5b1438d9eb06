# Storage nodes honoured a named token for a minute after a restore had revoked it

A model tester found it on real processes. The backup was from before the first named token.

**Cause.** `Tokens.greet` sent no list if the catalog had no token, so a node kept its old one.

**Fix.** A restored catalog always sends its list.

**Test.** `tests/core/people/test_tokens.py`. It fails on e457525. The tester's script now holds, with its trigger
and without.

**Cost.** None.
