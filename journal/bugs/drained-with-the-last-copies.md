# After a restore, a node with the last copies of outputs showed as `drained`

**Found** by a model tester, by reading. 0.2.0 has it too. A backup names the holders of its time. If those have since been drained and switched off, the true copies are only spares to the restored catalog.
A node with nothing else was `drained` at once, which is the operator's sign that its disk may go.

**Cause.** `holds_outputs` asked only whether the catalog names the node. Spares are counted in only once the named holders have been written off, or found empty.

**Fix.** No drain ends while an output has a holder that has not been checked since the restore, and is not written off. Nor does one while some output has no good copy and the node's spares are still being looked through.

**Test.** `tests/core/outputs/test_reconcile_drains.py`, which failed without the fix. Its first version had its drain refused, for lack of other nodes, and now asserts that the node is draining.

**Rerun.** On real processes, with eight nodes and two of the backup's holders drained and stopped, a node with only spares showed `drained`. Now it stays `draining` until they are written off, and then ends with nothing lost or degraded.
With the holders up it is `drained` at once.

**Cost.** After a restore, a drain waits for every absent holder's return or write-off, even on a node with no spares. While outputs are lost, a `drained` node shows as `draining` during each listing.
