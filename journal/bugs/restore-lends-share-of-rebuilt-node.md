# After a restore the buffer passed its cap if the absent node had been rebuilt since the backup

Found by a model tester.

**How it showed.** 49 kB under a cap of 40 kB.

**Cause.** A node that was destroyed at the backup counted as having told a share of nothing, though it may have come
back with a new disk.

**Fix.** It is waited for like any other. If it is still gone, the others' shares normally make the cap, which ends the wait.

**What failed.** With only that change, `carousel node destroyed` did nothing for such a node, since the catalog had it as
destroyed already, and its room was kept for good. It is now recorded again while the share is unknown.

**Test.** `tests/core/peers/test_shares_in_backups.py`, which failed without the fix.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** If the others' shares do not make the cap, the node has to be declared destroyed once more.
