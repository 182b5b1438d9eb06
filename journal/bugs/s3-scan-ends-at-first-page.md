# `scan` ended where a store dropped its continuation token

Found by a model tester, on real processes.

**How it showed.** MinIO behind a front that drops the token gave 1,000 of 1,100 objects, and exit 0.

**Cause.** The same as [for a store with no ListObjectsV2](scan-stops-at-first-page.md).

**Fix.** See there.

**Test.** `test_a_bucket_that_names_no_next_page_is_not_whole` in tests/tape/test_scan_faults.py.
