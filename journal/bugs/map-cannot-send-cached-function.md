# `map` could not run a notebook's function that has `functools.cache`

**Found by** a model tester.

**How it showed.** Every task failed with an `AttributeError` about `__main__`.

**Cause.** Such a wrapper is pickled by its name.

**Fix.** One that cannot be imported is sent as its function and its parameters, with an empty cache.

**Test.** In tests/client/test_mapping.py, `test_a_helper_with_a_cache_is_sent`.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** None.
