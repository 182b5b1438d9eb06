# `scan` took snapshots and links for further files

Found by a model tester, on real processes.

**How it showed.** Four files, a `.snapshot` folder and a link made nine entries, and nine outputs.

**Cause.** Every folder, and every link to a file within `root`, was taken. `library ingest` did the same.

**Fix.** `scan` skips and reports all symbolic links, and the usual folders of snapshots, at every kind of site with folders. `ingest` skips those folders, and links into the folder itself or the cluster's.

**Test.** `test_a_snapshot_or_a_link_is_no_further_file` in tests/tape/test_scan_faults.py, and its like in test_accession.py. An older test expected the link as a file, and now expects the skip.

**Cost, and what else was considered.** An archive that is a farm of links must be listed in a table. Skipping only links into the scanned folder was considered, but two scans of two folders would still add the file twice. Hard links and snapshots under other names cannot be told.
