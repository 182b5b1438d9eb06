# A backup from a clock that was years behind restored into a cluster that could never work

Found by a model tester.

**How it showed.** Epoch 14,192,203, and `OverflowError` in every leader.

**Cause.** A blind restore skips an epoch for each minute of the backup's age, and ids hold 23 bits of epoch.

**Fix.** The age adds a sixteenth of the epochs that are left at most, and an epoch that does not fit is refused.

**What was tried.** A fixed bound would only have taken several restores to reach the same end.

**Tests.** `tests/consensus/test_restore.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** None. A cluster that an earlier release has so ruined is not cured, since its nodes keep that epoch.
