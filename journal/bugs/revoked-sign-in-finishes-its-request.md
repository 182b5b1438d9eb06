# A revoked sign-in finished its request

A model tester found it at 81d249f5, with a script of this name. After a new sign-in as a reader, its slow request made a lasting operator's token.

**Cause.** The catalog forgets ended sign-ins, and an unknown token passed for a role's.

**Fix.** A person's request needs a token that is known and valid.

**Test.** `tests/coordinator/test_downloads.py`, `test_a_request_ends_with_its_sign_in_though_the_catalog_has_forgotten_that`.
