# A redo could fail if its open campaign grew while it selected

**Found** by a model tester, by reading [a fix](old-cancelled-redo-not-taken-up.md). It was not shown on real processes.

**Cause.** The selection runs in a thread, and joined masks that it took one after another. If tasks came in between, their lengths differed, and the request failed.

**Fix.** The shorter masks are joined into the longest.

**Test.** `tests/core/campaigns/test_redo_stored.py`, `test_a_campaign_may_grow_while_a_redo_selects_from_it`, which failed without the fix.

**Cost.** None.
