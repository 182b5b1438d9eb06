# One name with `?` and `%` made a scan respell all others

Found by a model tester, on real processes.

**How it showed.** After `get?x=a%20b`, the file `r%20s` was added as `r s`.

**Cause.** A 404 to the probe for quoting passed for proof that the site quotes. Likewise a 404 passed for proof that it does not cut a name at `?`.

**Fix.** Only a name that the site gives back proves anything. Until then a name with an escape is skipped, and one with `?` is kept only if the site finds it.

**Test.** `test_a_name_that_the_server_cuts_respells_no_other` in tests/tape/test_xrootd.py, and `test_a_name_that_the_site_finds_in_neither_spelling_is_not_guessed`.

**Cost, and what else was considered.** The first fix asked twice about each name with a `?`, and the tester's scan through a front that fails one call in five then failed. One such name that is found now settles it for the site. Two tests had expected `why?` to be added at a site that cannot serve it. They now expect it to be skipped and named.
