# A storage node's outage dissolved a step's waiting task for want of room

**Found** by a model tester, on real processes. With 100 GB free, half a catalogue replaced the delivered one.
It came with the dissolving of tasks.

**Cause.** Only nodes that are up count as room, so with one of two away there was none.

**Fix.** No task is dissolved for room while a node is away, or fewer than two take outputs.

**Test.** `tests/core/steps/test_former.py`, `test_an_outage_is_no_lack_of_room`. It fails without the
fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** A redo that really lacks room waits until an absent node is back or written off.

**On the way.** A first run's short groups in such an outage were left, as they replace nothing. That was
wrong: see [outage-splits-first-group](outage-splits-first-group.md).
