# An upload with very many row groups stalled the leader

Found by a model tester, on real processes, with the script `rights/readers-upload-stalls-the-leader.py`.

**How it showed.** A Parquet file of 300,000 row groups kept the leader from answering for 4.3 s.

**Cause.** Its footer was parsed on the loop.

**Fix.** The last eight bytes give the footer's size. One of over 8 MiB is refused unparsed, as the upload arrives. The rest is parsed off the loop.

**Test.** `tests/coordinator/test_bounds.py`, `test_an_upload_with_a_huge_footer_is_refused_before_that_is_parsed`.

**What failed, and wrong guesses.** The first fix checked at every opening, which broke 44 tests that read a table from memory. A thread alone was not tried, since each later use of the upload parses the footer again.

**Cost.** An upload may have some 10,000 row groups. The client writes one for each million rows.
