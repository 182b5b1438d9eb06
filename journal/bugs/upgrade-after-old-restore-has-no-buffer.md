# An upgrade left no buffer at all if 0.2.0 had made a restore, and some node was gone

Found by a model tester, on real processes. [The first fix for the cap after a restore](restore-exceeds-the-cap.md) brought it in.

**How it showed.** Every share was 0, and nothing committed.

**Cause.** The meaning of a stored entry had been changed. Replaying the restore of 0.2.0 began a wait for the nodes' last shares, which
that release neither saved nor recorded.

**Fix.** The entry says whether the backup's shares stand. One without the field is replayed as its writer meant it.

**Test.** `tests/core/recall/test_sharing_restored.py`, which failed without the fix.

**Rerun.** The script holds, with its trigger and without.

**Cost.** A stored field. A restore that 0.2.0 made keeps that release's guess at the shares, even if the upgrade follows at once. So upgrade first, and then restore.
