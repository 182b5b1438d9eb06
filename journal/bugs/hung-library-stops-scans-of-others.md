# While one library's mount hung, so did a scan of another

Found by a model tester, on real processes.

**How it showed.** `scan` printed nothing for 40 s.

**Cause.** `start_of` resolved every library's root, even for a URL.

**Fix.** It shares `mounted.resolve` with [deliveries](hung-library-stops-all-deliveries.md), and calls it only for a local folder.

**Test.** `test_a_library_whose_mount_hangs_stops_no_scan_of_another`, in tests/tape/test_scan_faults.py.

**Cost, and what else was considered.** A scan of a folder waits 5 s for each hung mount. Comparing paths as written would not wait, but takes the wrong library if one root is a link into another.
