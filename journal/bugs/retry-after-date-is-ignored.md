# `Retry-After` as a date was ignored

Found by a model tester, on real processes.

**How it showed.** The site got 15 calls in the 20 s in which it wanted none.

**Cause.** Only digits were read.

**Fix.** Dates are read too.

**Test.** tests/storage/test_pull_retry_after.py.
