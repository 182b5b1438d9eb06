# Outputs went into a bare mount point below the destination, and were dropped

A model tester found it on real processes. With the share back, none was at its URL.

**Cause.** Only the destination's own folder was checked, and only when it was marked.

**Fix.** Each path is checked against the known mount points, before and after its write or removal. A node reports the mount points that paths have led into, and the leader remembers them.

**Test.** `tests/storage/export/test_mounts.py`, `test_no_path_leads_into_a_bare_mount_point_below_the_destination`.

**Cost.** Each order reads the table of mounts, and so does each output that goes to another mount.
