# `scan` exited 0 without a WebDAV member that had the status 503

Found by a model tester, on real processes.

**How it showed.** The folder was skipped with "the site gives no size".

**Cause.** `propfind.Reader` read no `status`. A listing whose members were not in the folder, and a start that was no folder, were plain skips too.

**Fix.** All three are `failed`, [as for a dead mount](scan-skips-dead-folder-with-exit-0.md). 5xx, 401 and 429 are tried again. A 404 stays a skip, since servers give it for each property that they lack.

**Test.** `test_a_member_with_an_error_is_tried_again_or_counted` in tests/tape/test_scan_faults.py.
