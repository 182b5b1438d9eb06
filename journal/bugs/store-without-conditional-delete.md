# A store that refuses `If-Match` on a DELETE never got a redo's files

A model tester showed it with a front to MinIO that answers 501. No real store of that kind was tried. It was new: 0.2.0's deletes had no condition.

**Cause.** [The fix for a late removal](sibling-removes-the-new-file.md) thought of stores that heed the condition and of those that ignore it, and not of those that refuse it. The test object is deleted without one, so nothing named the lack.

**Fix.** On a 501 the node looks at the object's tag once more, and deletes it plainly. Finding this out with the test object was rejected: any passing error there would have switched the condition off at a store that has it.

**Test.** `test_a_store_that_refuses_a_conditional_delete_loses_only_the_file_that_was_seen` in `tests/storage/export/test_export_late_writes.py`. The script holds with and without its trigger.

**Cost.** Two more requests for each removal at such a store, which is left with [the late removal](late-removal.md) of one that ignores conditions.
