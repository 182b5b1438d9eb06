# `token create` took the name of an expired sign-in

A model tester found it at 81d249f5, with a script of this name. The new holder got that person's campaigns and `env`.

**Cause.** It compared only with valid tokens, where a sign-in went by who holds the name.

**Fix.** Both use one test. [what-a-person-may-send](../what-a-person-may-send.md) has the design.

**Test.** `tests/core/people/test_tokens.py`, `test_no_new_token_takes_the_name_of_an_expired_sign_in_unasked`.
