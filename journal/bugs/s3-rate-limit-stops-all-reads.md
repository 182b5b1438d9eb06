# A store's rate limit stopped all reads

Found by a model tester, on real processes.

**How it showed.** The same 102 objects were restored again and again.

**Cause.** A call that met `SlowDown` forgot what it had done.

**Fix.** A stage or a poll goes on where it was.

**Test.** `test_a_stage_that_is_slowed_down_goes_on_where_it_was` in tests/tape/test_s3.py.
