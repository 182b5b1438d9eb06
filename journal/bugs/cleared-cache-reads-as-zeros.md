# An emptied cache made Zarr read fill values

A model tester found it at 81d249f5. The sum was 0, with exit 0. A second tester found it as `emptied-cache-reads-as-fill-values`.

**Cause.** The cache's own `FileNotFoundError` was raised for each file of the request.

**Fix.** Every fault of the cache leaves as a `CarouselError`. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_cache_that_is_emptied_during_a_recall_does_not_pass_for_absence`.
