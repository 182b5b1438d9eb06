# Repairs took a disk's last block, after which its node could neither start nor delete

Found by a model tester, on real processes and ext4 images.

**How it showed.** A node was lost while the others were nearly full of small outputs. After an orderly stop, one of those exited with "disk is full" at every start. Without a restart, `outputs --delete` freed nothing.

**Cause.** Only workers' large outputs were held against the free space. One transaction could add 64 MB, so SQLite's log outgrew the ballast of 16 MiB. SQLite copies all of its log before it frees any.

**Fix.**
- Every output passes one test, which leaves 32 MiB free and counts what was stored since the last measurement. So does a salvage, which had the same mistake.
- A transaction adds about 4 MiB at most, so the ballast covers what the log has yet to copy.
- A node that starts without the room to copy its log moves it into the database by itself, and cuts it shorter as it goes (`storage/wal.py`). That frees a node that 0.4.0 has filled.

**What failed.** The first try let the checkpoint at the start fail. `PRAGMA auto_vacuum` turned out to write at every opening, and is now given only to a new database. Then the test passed on a tmpfs.
But on a real ext4 that 0.4.0 had filled, SQLite was one block short for the log's index, and the node still did not start. Nor could it have deleted anything: with `auto_vacuum`, a delete adds as much to the log as it saves.

**Tests.** `tests/storage/test_outputs_full_disks.py`, and `tests/storage/test_wal.py` for crashes and torn logs. The tester's script waits for repairs to leave under 200 kB, so it can no longer set its scene up, and the first of those tests takes its place.
Its scene was also run with that wait set to 40 MiB, and with the disks filled by 0.4.0. Both times every output was fetched, and the delete made room.

**Cost.** Repairs stop 32 MiB earlier. A rush of small outputs takes an fsync for each 4 MiB.
