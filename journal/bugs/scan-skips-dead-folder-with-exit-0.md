# `scan` exited 0 without a folder on a dead mount

Found by a model tester, on real processes.

**How it showed.** With a dead mount under `root`, `scan` printed "Skipped /run2" and exited 0. A campaign then had 5 of 10 files.

**Cause.** A page had only files, folders and skips, so "the site cannot say what this is" was filed as a skip, which does not count against the scan. Every error of `scandir` was also taken for final.

**Fix.** A page has a fourth list, `failed`. `Walk` tries the folder again while a member may mend, and counts it as unlisted if one stays. Only a missing or closed folder is not tried again. A first folder that gave something no longer ends the scan. `Walk` now counts files itself, since a folder that was tried again counted its files twice.

**Test.** `test_a_dead_mount_is_tried_again_or_counted` in tests/tape/test_scan_faults.py.

**Cost, and what else was considered.** Such a scan takes two minutes longer. The first idea was to list the member as a folder and let that fail. It was dropped: a file whose `stat` mends would then be refused as no folder.
