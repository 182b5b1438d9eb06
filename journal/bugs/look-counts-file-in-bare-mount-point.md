# A file in a bare mount point passed for a delivered one

Found by a model, by reading. Shown on a storage node's own code.

**Cause.** To save time, a look checked a path's share only if no file was there. A file under a share that was not mounted let the copies go, and the next mount would hide it.

**Fix.** The share is checked first.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_a_file_in_a_bare_mount_point_is_not_seen`.

**Cost.** [A look at a folder is slower](../seen-before-removal.md#cost).
