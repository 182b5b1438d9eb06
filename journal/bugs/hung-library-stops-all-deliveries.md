# While one library's mount hung, nothing was delivered to any folder

Found by a model tester, on real processes. 0.4.0 did not have it.

**How it showed.** A campaign that never read that library committed its tasks, and stayed `delivering`.

**Cause.** To keep files out of the archives, a node resolved every archive's path before its first delivery.

**Fix.** A thread of its own resolves each path, and is waited for only 5 s. The path is barred as written meanwhile, and its real path as soon as that is known.

**Test.** tests/storage/export/test_barred.py, `test_an_archive_whose_mount_hangs_stops_no_delivery`.

**Cost.** While it hangs, an archive that is named by a symbolic link is not barred under its real path.
