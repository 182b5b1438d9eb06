# `collect` and the cursor stalled after a folder was replaced

Found by a model tester, on real processes.

**How it showed.** The cursor failed, and `collect` under `{dataset}` never ended.

**Cause.** The new folder's first manifest named the dead folder's last as the one before it, which passed for a gap.

**Fix.** In a folder whose mark replaces another, a missing manifest with no stub was never there, and is no gap. The cursor still stops if a route may have files that only the dead manifests listed.

**Test.** tests/storage/export/test_manifests.py, `test_those_that_went_with_a_replaced_folder_are_no_gap`.

**Cost, and what else was considered.** One more listing at that gap. The first guess was to forget the number in the catalog. That would hide manifests that an operator has copied over.
