# `collect` left offline files on tape, and called them collected

Found by a model tester, on real processes.

**How it showed.** At a site that hides them, nothing was removed and `wait` exited 0.

**Cause.** No DELETE was sent for a file that the server did not show.

**Fix.** It is sent whenever the file's folder is there. With `on_tape`, the site must then stop saying that a hidden file is on tape, or the removal fails with an alarm.

**Test.** `test_an_offline_file_is_removed_only_once_the_site_says_so` in tests/storage/export/test_archive.py.

**Cost, and what else was considered.** A few more requests for each file, and a field in `RemoveFiles`.
