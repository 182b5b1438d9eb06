# `outputs --link` could not update its tree after a restore had forgotten the campaign

A model tester found it on real processes. Its own links were "in the way".

**Cause.** It read only the present campaign's manifests.

**Fix.** The files that earlier campaigns of that name list count as forgotten outputs of this one.

**Test.** `tests/client/test_links.py`, `test_the_links_of_a_forgotten_namesake_are_brought_up_to_date`.

**Cost.** Those manifests are read too.
