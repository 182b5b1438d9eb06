# Two file systems of one kind passed for one

Found by a model tester, on real processes with two mounts of `tmpfs`. It came with [folders' names](redo-removes-file-behind-a-link.md).

**How it showed.** Two campaigns had equal files at equal paths in the two. A replacing redo of one left its superseded files, with no alarm.

**Cause.** A mount's source was taken for its identity, but `tmpfs`, `s3fs` and `/dev/fuse` name only a kind.

**Fix.** A source with no `/` or `:`, or `/dev/fuse`, gets the device's number added. So a bind mount is still known.

**Test.** `test_two_file_systems_of_one_kind_share_no_name` in `tests/storage/export/test_folder.py` fails without it. The tester's script holds.

**Cost.** Two separate mounts of one such share are tied only by a folder's mark, as a share under two names is.

**Open.** Numbers are a machine's own, so two can still agree between machines or after a reboot, and a file then stays.
`nor_do_they_if_two_machines_have_mounted_them_in_another_order` shows that on made-up tables of mounts, and is expected to fail.

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
