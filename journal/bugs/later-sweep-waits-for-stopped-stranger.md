# A later sweep waited for a stranger that a paused sharer had stopped

Found by a model tester, on real processes.

**How it showed.** The drives were idle, and a deferred task never ran.

**Cause.** A later sweep begins when the older campaigns have read all that they can. One that another barred still counted as reading.

**Fix.** One with nothing under way does not count if it is held up, or stopped by its own held tasks.

**Test.** `tests/core/views/test_awaited_steps.py`: `a_later_sweep_does_not_wait_for_a_stranger_that_a_sharer_has_stopped`.

**Cost, and what else was considered.** If such a campaign was only between two visits, the sweep begins early, which costs mounts.
