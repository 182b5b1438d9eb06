# `get` and caches kept a file that was corrected back to its first size

A model tester found it. `get --overwrite` said "there already". A second tester found it as `get-keeps-file-corrected-twice`.

**Cause.** The noted checksums went by size and place.

**Fix.** They go by the edition too. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_kept_cache_replaces_its_own_old_copies_and_nothing_else`.
