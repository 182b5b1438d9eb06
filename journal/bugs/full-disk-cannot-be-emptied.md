# A storage node whose disk was full could not delete outputs

**How it showed.** A model tester found it. `outputs --fetch --delete` said that they were deleted, and 310 MB stayed on each
node.

**Cause.** The rows' deletion had to commit before any file was unlinked, and a commit needs blocks.

**Fix.** [Files go first](large-delete-stops-all-commits.md). Small outputs have no file, so the node keeps a ballast as large
as its database, up to 16 MiB. When a deletion finds the disk full, the node removes the ballast and deletes four rows at a time,
with a checkpoint between them, so that the log's blocks are used again and the database shrinks.

**Test.** In `tests/storage/test_space.py`, `small_outputs_are_deleted_from_a_disk_with_no_block_left`; in
`tests/core/outputs/test_repair.py`, `large_outputs_are_freed_though_their_rows_cannot_be_deleted`. The tester's script now
holds, with its trigger and without. So did a run of ours on full disks with 1,500 small outputs, in which one node was also
started on its full disk.

**Cost.** Up to 16 MiB of each node's disk. Another program that keeps filling the disk may take the ballast's room first.
