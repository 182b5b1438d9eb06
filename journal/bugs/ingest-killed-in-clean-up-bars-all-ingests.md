# An ingest that was killed as it cleaned up barred all later ones

Found by a model tester, on real processes.

**How it showed.** Each failed with ".ingest-*/listing: No such file or directory".

**Cause.** The plan, which says that the drafts are whole, could outlive the listing.

**Fix.** The plan is removed first. Drafts that are already in that state are removed.

**Test.** `test_an_ingest_that_is_killed_as_it_cleans_up_bars_no_other` in tests/tape/test_accession.py.
