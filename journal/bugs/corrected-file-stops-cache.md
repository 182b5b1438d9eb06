# One corrected file failed a kept cache's whole request

A model tester found it at 81d249f5. Unchanged files failed too, with advice to pass an option that does not exist there.

**Cause.** The cache was treated as a folder of `get`, which replaces nothing.

**Fix.** A cache replaces its own old copies. Any other file in the way fails only its own name. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_kept_cache_replaces_its_own_old_copies_and_nothing_else`.
