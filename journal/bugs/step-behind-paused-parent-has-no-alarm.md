# A step behind a paused parent had no alarm

Found by a model tester, on real processes.

**How it showed.** The step was `running`, "at the pace of" a parent that was paused or suspended.

**Cause.** A wait for a parent was never a stall, and neither was a pause.

**Fix.** The step waits for the unfinished campaigns of its parent's family, or for their parents: see [the search for whom it waits](../whom-a-campaign-waits-for.md).

**Test.** `tests/core/views/test_awaited.py`: `steps_behind_a_stopped_parent_have_stalled`.

**Cost, and what else was considered.** Each step behind a stalled parent now has an alarm of its own.
