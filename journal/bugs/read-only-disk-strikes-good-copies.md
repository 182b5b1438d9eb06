# On a disk that had turned read-only, `audit` struck out every sound large copy

Found by a model tester, on real processes and ext4, as a cost of [reading outputs from the disk](audit-reads-the-cache-not-the-disk.md). No release had it.

**How it showed.** After an `audit`, and the loss of the other holder's files, outputs were `lost` whose files were whole and could be read.

**Cause.** Two fixes met. Nodes began to check their copies with `streams.read_back`, which meanwhile got an fsync for the sake of fetched files. An aborted ext4 refuses every fsync.

**Fix.** A node's check makes none. Its files were fsynced before they got their names.

**Test.** The last of `tests/storage/test_scrub.py`.

**Cost.** None.
