# A step's sample of 10^20 tasks ended each leader in turn

A model tester found it on real processes. The client's repeat ended the next leader too.

**Cause.** `Reading.sample` had no upper bound, and the record could not be encoded.

**Fix.** `coordinator/bounds.py` bounds it, and encodes every submission and command once before the core sees it. The
bound is not on the type, which is stored.

**Test.** `tests/coordinator/test_bounds.py`, `test_a_submission_past_a_limit_is_refused`. It fails on e457525. The
tester's script now holds, with its trigger and without.

**Cost.** None.
