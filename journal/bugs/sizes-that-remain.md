# A cluster's life, a storage node's hello and an upload's cells have limits

Left by earlier fixes, and looked at again by a model.

**55,000 bulk files.** The refusal names the limit and the way on, and running campaigns go on. But redos and corrections were never refused, so some
1,700 more could pass the 60,000 that a checkpoint can name, and then the log was never trimmed again. They are now refused from 59,000
(`tests/coordinator/test_checkpoints.py`). The limit itself stayed, for [the earlier reason](many-campaigns-crash-every-checkpoint.md). **Fixed** in 0.4.0: a checkpoint names one blob,
which [names the others](../many-campaigns.md).

**3 million staged files on one node.** Its hello passes a frame's 64 MiB. To send it in parts would be easy, and was not done: in the scheduler's test
rig, on a busy machine, a new leader took 14 s over a node with one million copies. Three million would hold each leader in turn for many leases, which is worse
than one node that is refused. The leader would have to take a listing in steps, with rules for a node that is half known. [It now does](../staged-in-columns.md).

**Huge repeated cells.** Cells were measured only in uploads small enough for a thread. A larger one went to a child unmeasured, so a few kilobytes could
unpack to 100 GB there. A repeated cell is in its row group's dictionary, which the group's first row brings, so those are now measured: 0.1 s for 10
million names. Delta-encoded text has no dictionary. But no cell is longer than all that is stored for its column in that row group, so the child first reads it in batches
that cannot pass 256 MB, and refuses a long cell (`tests/coordinator/test_checkpoints.py`). Our own clients write no delta encoding.
A row group of over 100 MB is not opened in the leader, so the child measures its dictionaries likewise.
