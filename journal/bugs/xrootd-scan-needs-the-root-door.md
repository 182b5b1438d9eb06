# A scan at XRootD added nothing while `root://` was out of reach

Found by a model tester, on real processes.

**How it showed.** Its door was up, which had been enough.

**Cause.** [The check for loops](xrootd-scan-follows-links.md) failed each folder that has folders.

**Fix.** After one failure, only a folder whose name repeats in its path is checked. Every loop has one.

**Test.** In tests/tape/test_xrootd.py, `test_a_file_that_looks_like_no_other_needs_only_the_door`.

**Cost, and what else was considered.** Empty files, and those that share a size and a time, are left out meanwhile, and reported.
