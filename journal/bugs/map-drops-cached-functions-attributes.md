# A cached function lost its attributes on the way to a task

Found by a model tester, on real processes.

**How it showed.** A map's numbers differed from those by hand.

**Cause.** [The fix](map-cannot-send-cached-function.md) made the wrapper anew from its function alone.

**Fix.** Its attributes go with it.

**Test.** `test_a_helper_with_a_cache_is_sent` in tests/client/test_mapping.py.
