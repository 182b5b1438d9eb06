# After a restore, forgotten outputs counted against the campaign that got their id, and its step's groups closed early

Found by a model tester, on real processes: 43 tasks of 1 to 4 files in place of 12 of 10, with the output areas 40% used.

**Cause.** A node counts the waiting bytes of each paced campaign by its id, on disk, and that count outlived the restore.

**Fix.** The order to pace names the latest restore. A node stores that beside its counts, and begins them anew when it changes.

**What was considered.** Having the first leader after a restore excuse every campaign misses a node that is away then, and
a campaign that is submitted later.

**Test.** `tests/core/steps/test_turnover_restored.py`, which failed without the fix.

**Rerun.** The script holds, with its trigger and without.

**Cost.** A table of one row. After a restore, and once after the upgrade, what a campaign has stored counts among the other outputs, so
the nodes let it take more. The leader still paces it.
