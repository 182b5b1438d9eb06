# A scan at XRootD left out a file beside its link `latest.dat`

Found by a model tester, on real processes.

**How it showed.** Its advice, to scan the true folder alone, could not help.

**Cause.** [The words for names that move](xrootd-scan-follows-links.md) were matched only as whole parts of a path.

**Fix.** They are matched without their extensions, and the advice is to use a table.

**Test.** In tests/tape/test_xrootd.py, `test_a_scan_takes_no_file_under_two_names`.

**Cost, and what else was considered.** Any other pair of names is still left out whole, and reported.
