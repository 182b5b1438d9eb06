# Intents of manifests that did not fit used up a full folder's reserve

Found by a model tester, on real processes.

**How it showed.** `collect` of 600 outputs freed nothing, which undid [the fix for full destinations](full-destination-cannot-be-collected.md).

**Cause.** The first batch had up to 10,000 files. Its intent fitted the reserve, its manifest did not, and the intent stayed.

**Fix.** A `collect` begins with 16 files, and doubles its batches as they free room. The reserve also has five empty files, for a disk that is out of inodes.

**Test.** tests/core/outputs/test_places.py, `test_a_collect_begins_with_so_few_tombstones_that_a_full_folders_reserve_takes_them`.

**Cost, and what else was considered.** About ten more manifests. An earlier version of this entry called the bug fixed, though nothing had changed it; a second tester found that out. To remove such an intent was rejected, since another node's order for its manifest may still land.
