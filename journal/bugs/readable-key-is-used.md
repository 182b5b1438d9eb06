# A signing key that others could read was used without a word

A model tester found it on real processes. `renew` exited with 0, and `bundle` copied such a token.

**Cause.** Neither made the check that loading a token does.

**Fix.** Both do, before they write anything.

**Test.** `tests/cli/test_people_secrets.py`, `test_a_key_or_token_that_others_can_read_is_not_used`. It fails on e457525. The
tester's script now holds, with its trigger and without.

**Cost.** None.
