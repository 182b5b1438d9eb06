# `scan` took the first page of a bucket for all of it

Found by a model tester, on real processes.

**How it showed.** A store with no ListObjectsV2 gave 500 of 1,750 files, and exit 0.

**Cause.** botocore's paginator ends when a page has no token, whatever `IsTruncated` says.

**Fix.** A listing ends only at `IsTruncated` = false. With no new token, the bucket counts as unlisted, and `scan` exits 1. A page that fails is asked for again by its token, with tries of its own: before, the whole bucket began again, and eight failures in all ended the scan.

**Test.** `test_a_bucket_that_names_no_next_page_is_not_whole` and the next in tests/tape/test_scan_faults.py.
