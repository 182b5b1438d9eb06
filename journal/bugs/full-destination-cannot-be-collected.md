# `collect` freed nothing at a full folder

A model tester found it on real processes. Only a removal by hand ended it.

**Cause.** The tombstones come first, and found no room.

**Fix.** A folder keeps a reserve of 256 KiB, which only tombstones may take, and no file is delivered until it is whole again. After a failure the clerk tries a sixteenth of its batch, and tombstones go first and alone.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_only_tombstones_take_the_reserve_of_a_full_folder`.

**Object stores** have no common answer for being full, so they were first left out. At a MinIO on a full tmpfs, deleting a 256 KiB object gave its room back at once. So a store has a reserve too, which goes whenever a tombstone or the node's test object cannot be written,
and is made again before any file or other manifest. On real processes, 20 outputs then left a full MinIO, with and without a restart. `tests/storage/export/test_manifests.py`, `test_tombstones_find_room_at_a_store_whose_quota_is_used_up`.

**Cost.** That room, and one `HEAD` for each order at a store.

**Open** at a grid server, and at a store that is over its quota by more than the reserve. To remove files before their tombstones would cure both, but a restore that forgot the redo could then reinstate an output that is gone.

**Where only 0.4.0 has delivered** there was no reserve, since only a delivery makes one. A model tester showed that on real processes.
Each leader now orders a delivery of nothing to each marked folder that has superseded outputs left (`tests/core/outputs/test_reserves.py`). A folder that filled after the upgrade then gave up all 6 such outputs, and before none.
That costs one order for each such folder at each change of leader. It is tried once and raises no alarm, since the folder may be long out of use.
A model tester showed that at first this took a share's last 200 kB for one folder, so that another's `collect` found no room. Such a reserve is now made only where a write of 1 MiB succeeds (`tests/storage/export/test_folder_reserve.py`).

It stays open for a folder that is full by the upgrade, or has no mark. It also does for an object store, where no mark tells whether the place is still in use.
An empty file whose name is the tombstone would need no block. That was not built: it changes the manifests' format, and what a restore reads.
`test_tombstones_find_room_in_a_full_folder_of_an_earlier_release` and `test_tombstones_find_room_at_a_full_site` are expected to fail.
