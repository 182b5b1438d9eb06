# `carousel page` printed a person's own token as one that can only read

A model tester found it on real processes. Whoever got the link could delete outputs.

**Cause.** `page_url` used the named token where there was no viewer's.

**Fix.** With a named token the address holds none, and the page asks for it.

**Test.** `tests/cli/test_people_secrets.py`, `test_the_pages_link_holds_no_named_token`. It fails on e457525. The tester's
script now holds, with its trigger and without.

**Cost.** Such a person pastes their token into the page.
