# Each process of a pool fetched all files, and left its cache

A model tester found it at 81d249f5. Four processes made four requests of 40 files. Under Dask, a path into an ended process's cache crashed xarray (`dask-processes-lose-their-files`).

**Cause.** Each process had a cache of its own, and ordered the whole pattern.

**Fix.** They share the parent's cache, and one orders for all. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_the_processes_of_a_pool_share_one_cache`.
