# A scan of a bucket added its snapshots as further files

Found by a model tester, on real processes.

**How it showed.** One file under `.snapshot/` gave two outputs.

**Cause.** [The earlier fix](scan-takes-snapshots-and-links-twice.md) looked only at members that are folders, and a bucket's listing is flat.

**Fix.** Every folder in a member's name counts.

**Test.** `test_a_snapshot_in_a_bucket_is_no_further_file`, in `tests/tape/test_scan_faults.py`.
