# One flipped bit of its `epoch` file kept a node out, and nothing said why

Found by a model tester, on real processes.

**How it showed.** The node ran and stayed away, waiting for a leader of epoch 9.

**Cause.** The file had no checksum.

**Fix.** It has one. A node with a damaged file refuses to start, and says to delete it. It is then as one with an old disk, which the promises allow.

**Test.** `tests/net/test_epoch.py` flips each bit. The script holds, with its trigger and without.

**Cost.** The file's form. One from an earlier release gets its checksum from the first new leader.
