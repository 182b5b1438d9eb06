# Zarr read a retired chunk as its fill value

A model tester found it at 81d249f5. The sum of 8 ones was 7, and `get` said "8 of 8". A second tester found it as `retired-chunk-reads-as-fill-value`.

**Cause.** Listings left retired files out, so those looked like names that never were.

**Fix.** The file system raises for a retired file or a retired bundle's member, and `get` names what it leaves out. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_retired_file_does_not_pass_for_absent_unless_it_is_optional`.
