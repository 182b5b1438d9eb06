# One large file in the inventory put the whole cap on one node

A model tester found it on real processes. Nobody read the file. When that node was killed, a campaign of 1 kB files
stood still beside two healthy nodes.

**Cause.** The ideal split gave one node twice the largest file of the inventory.

**Fix.** The ideal split is the even one. The uneven one is among those that a plan may choose, so it is in force only
while some campaign needs it.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_large_file_moves_the_cap_to_one_node_only_while_it_is_wanted`. It
fails without the fix. A test in `test_room.py` expected the split to move for a file that nobody read, and now
submits a campaign for it. The tester's script now holds, with its trigger and without.

**Cost.** A campaign with such a file waits for the shares to move. While it is unfinished, the loss of that node can
still stop all reads, which [was fixed later](unread-large-file-stops-campaign.md).
