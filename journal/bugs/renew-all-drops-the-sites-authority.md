# `renew all` dropped the site's own authority

A model tester found it, with a script of this name. Clients then refused the coordinator whose certificate was the site's.

**Cause.** The renewal saved only its own two certificates in `ca.pem`.

**Fix.** Certificates with another subject stay.

**Test.** `tests/site/test_init.py`, `test_a_renewed_authority_keeps_the_roots_that_the_site_has_added`.
