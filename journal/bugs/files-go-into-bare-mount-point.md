# Whole files went into a bare mount point

Found by a model tester, on real processes.

**How it showed.** A share was unmounted 12 times, briefly, while deliveries ran. 17 and 24 files stayed hidden under it, on the node's own disk. The share got them all too.

**Cause.** The mark was checked before and after an output, and its files were written by path in between.

**Fix.** The mark is checked again once each draft is open. An open draft stays on its file system, and cannot be linked to a path on another.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_no_file_goes_where_a_share_was_a_moment_ago`.

**Cost, and what else was considered.** One more check for each file. A file's empty folders can still be made in that instant. To hold the folder open throughout would make `umount` fail while deliveries run, and would not stop a lazy one.
