# A scan recorded no copy of a file whose library had been removed

Found by a model tester, on real processes.

**How it showed.** `scan --second-copies` of main said "0 added", and the files could not be read.

**Cause.** A label may have a colon, so `east:` counted as a library only while cluster.toml had one. The scheduler also counts those in the catalog.

**Fix.** The scan counts those too. It also says how many files it left out because their entries have two copies elsewhere, which was silent as well.

**Test.** The last in tests/tape/test_scan.py, and `test_a_scan_counts_a_copy_for_which_an_entry_has_no_room`.
