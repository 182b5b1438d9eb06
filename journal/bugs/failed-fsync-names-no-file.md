# A coordinator whose fsync failed exited with a bare "Input/output error"

**Found** by a model tester. The message named no file, so nothing said which disk had failed.

**Cause.** The error of a call on a descriptor carries no name.

**Fix.** `files.naming` adds it, for every fsync in `files.py`, for a single coordinator's log, and for a witness's mark.

**Test.** `tests/consensus/test_witness_disk_errors.py`. It was not shown again on real processes.

**Cost.** None.
