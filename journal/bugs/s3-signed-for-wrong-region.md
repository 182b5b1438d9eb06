# Downloads were signed for the wrong region

Found by a model tester, on real processes.

**How it showed.** With no `region` set, every download failed with a bare 400.

**Cause.** botocore finds the region for its calls, but not for the addresses that it signs.

**Fix.** The adapter takes the region that the store names when it connects.

**Test.** `test_downloads_are_signed_for_the_buckets_own_region` in tests/tape/test_s3.py.
