# `collect` removed last versions long after it had seen their successors

**Ended** by [holding the successors](late-removal-takes-last-version.md), which replaced the code and the tests that are named here.

Found by a model tester, on real processes.

**How it showed.** The old files' share was read-only for a while, so their removal was tried again and again. Meanwhile the successors were lost. Once the share was mended, no task had a version.

**Cause.** The [look](../seen-before-removal.md) came only before the tombstones. A slow manifest, a long batch and a failed order all came between it and the removal.

**Fix.** Each order to remove files, and each repeat, follows a look of its own. An order also [lapses](late-removal-after-collect-has-spared.md) when the leader stops waiting for it.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_removal_that_comes_late_has_the_successors_seen_again`.

**Cost.** Successors are looked for twice. An output can keep its files though it has a tombstone, as it already could after a failover.

**What else was considered.** To begin the batch again after a failure, as a new leader does, would write a manifest every 10 s for as long as the outage lasts.
