# After a restore, a worker served a file's old content from its cache

**Found.** By a model tester. A calibration was added after a backup, and then corrected. The backup
was restored and the present listing added again, and 40 of 40 tasks committed on the old bytes.

**Cause.** The cache knows a file by its id, name and edition. The restored catalog gave the same id
and name again, with the edition 0 of a file that it had never corrected.

**Fix.** The edition that workers are told is at least the restore's floor, so nothing cached before
a restore is a hit after it.

**Test.** `tests/coordinator/test_leader_editions.py`. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** Each worker fetches its shared inputs once more after a restore.

**On the way.** Checking a cached file against its own sum does not help here, since the old bytes
are whole.
