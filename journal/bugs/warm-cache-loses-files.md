# Files in a kept cache passed for absent

A model tester found it at 81d249f5. Up to a tenth of the reads raised `KeyError`, which mappers take for a missing chunk. A second tester found it as `kept-cache-loses-files-at-random`.

**Cause.** A request took its files off a list before the cache had copied that list.

**Fix.** The cache registers the files before the request starts. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_file_that_is_in_the_cache_is_found_however_quickly_that_is_seen`.
