# `scan` listed the files of `q` under `q?x`

Found by a model tester, on real processes.

**How it showed.** At XRootD, the inventory got `/raw/q?x/a`, which does not exist.

**Cause.** XRootD ends a path at `?`, even a quoted one.

**Fix.** For a name with `?`, the door asks for that name with a random ending. If the site answers for it, the name is skipped and reported.

**Test.** `test_a_name_that_the_site_cuts_at_its_question_mark_is_skipped` in tests/tape/test_scan_faults.py.

**Cost, and what else was considered.** One more request for each such name. A rule by `kind` would not do: EOS is `"rest"` with XRootD's door, while dCache takes such names.
