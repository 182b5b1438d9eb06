# A delete during the last fsync of a recall ended the storage node

**Found** by a model tester, once under load and then by a script that slows the fsync. No data was lost.

**Cause.** A delete stops a copy that is arriving by rescheduling the timeout around its transfer. A copy with no checksum has one more fsync after that block.
A delete at that moment rescheduled a finished timeout. asyncio raised `RuntimeError` in the link's reader, and the node exited.

**Fix.** `waits.Stopper` ends a block early, and does nothing before or after the block. It is now the only caller of `reschedule`.

**Tests.** `test_a_delete_during_the_last_fsync_of_a_recall_removes_the_copy`, which failed before, and `tests/test_waits.py`.

**Cost.** None.
