# `up` stopped the healthy nodes that it had started because another hung

Found by a model tester.

**How it showed.** The cluster committed for 120 s, and then `up` stopped all coordinators without a word.

**Cause.** Any failure of the wait stopped all that had been started.

**Fix.** If the cluster has a leader they run on. Either way `up` says what it did.

**Tests.** `tests/site/test_local.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None.
