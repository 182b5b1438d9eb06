# A whole copy that came just before a power cut is removed at the next start

The lab's `everything 1` broke `claims` once in 10,281 copies. A file of 70 kB came to a node 0.13 s before a blackout, and was still whole afterwards.
The node removed it as it started, before it had a leader. A task claimed it, so it was read from tape again.

**Likely cause.** A start removes every `.part` file unread. The rename to `.new` is not synced at once, and so had not happened, or was undone. The record has no names of files, so this is not proven.

**Fix.** A `.part` has the wanted checksum in its name from its first byte, and a start checks it as it does a `.new` or a `.leaving`. One that is short is removed unread, as before.
A file with no checksum has none to put there, and a full size proves nothing after a power cut. So the folder is fsynced between its rename and the news that it is staged.

**Not done.** The two names could be one, which would spare a rename. But the checker and the rehearsals tell a copy from a transfer by its name, and the file with no checksum needs the rename anyway.

**Test.** Two in `tests/storage/test_buffer.py`, which fail without the fix. The test of restarts forged its partial copy from a whole one, and now cuts it short.
On real processes, a node was killed while `strace` delayed its renames. Its four whole `.part` files were all `.ok` after the restart.

**Cost.** One more fsync for each large file that has no checksum, in the inventory or from the site. It was not timed.
