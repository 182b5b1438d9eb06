# One file that could not be replaced stopped the rest of its redo, and a campaign beside it

A model tester found it while attacking the fixes; e457525 did not have it. With one task's folder read-only, 3 of 19 outputs were delivered in a minute, and none of the neighbour's.

**Cause.** [The turn](redo-removes-file-shared-meanwhile.md) was kept while anything was queued, and that output was queued for ever. I had seen this, and argued that campaigns which share a place share its outages.
**Fix.** Once only paused nodes have anything queued, that is put back to be looked up again when they resume, and the turn is given up. Outputs that met an outage stay last across lookups.

**Left.** An order that hangs keeps the turn until it is answered or its node is gone, since it may yet remove a file. **Cost.** One lookup for each try.

**Test.** `tests/storage/export/test_folder.py`, `test_one_file_that_cannot_be_replaced_holds_up_no_other`, which failed before. The tester's script now holds, with its trigger and without.

**Later.** There are no turns any more: see [writing each path once](../write-once.md).
