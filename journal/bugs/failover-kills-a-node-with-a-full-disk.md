# A storage node with a full disk died at the next change of leader, and at every start after it

**How it showed.** A model tester found it. Two nodes with no block left ended with ENOSPC when the leader restarted. Their
outputs could then be neither fetched nor deleted.

**Cause.** The new leader's epoch was written to a new file, and the error was not caught. A read-only disk did the same, and so
did a tape service's.

**Fix.** The epoch is written in place. If even that fails, the node follows the leader all the same, and tries again each second.
For a start on a full disk, where SQLite needs a few blocks, the node gives up its [ballast](full-disk-cannot-be-emptied.md).

**Test.** In `tests/storage/test_space.py`, `a_node_that_cannot_make_a_file_follows_a_new_leader`. The tester's script now
holds, with its trigger and without.

**Cost.** A node that restarts before its disk has taken the write has forgotten that epoch, like one with a new disk.

**On the way.** Refusing deletes until the epoch is saved looked safer, but a copy-on-write disk that is full could then never be
emptied.
