# One successor that cannot be read stalls a `collect`

**Ended** by [holding the successors](late-removal-takes-last-version.md), which replaced the code and the tests that are named here.

Found by a model tester, on real processes. Open.

**How it shows.** One task's folder of a redo is closed to every node. All 40 superseded outputs stay, with an alarm, until it is opened or `--unreplaced` is given.

**Cause.** One path's error fails the [look](../seen-before-removal.md) for the whole batch.

**What was tried.** To count such a file as missing made [one node's lack of rights](one-node-denied-refuses-delete-and-collect.md) call off sound removals. Drops do so after three failures; for `collect` that was not tried.

**Test.** `tests/core/outputs/test_lookout.py`, `test_one_successor_that_cannot_be_read_holds_up_no_other_removal`.
