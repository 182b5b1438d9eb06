# A step's hook was not told that its parent was held

Found by a model tester, on real processes.

**How it showed.** The step was `held`, and `wait` exited with 3, but its hook heard nothing.

**Cause.** Only the parent had an alarm. The step's state was worked out after the alarms.

**Fix.** The step has its own alarm, through [the search for whom it waits](../whom-a-campaign-waits-for.md). If only its parent's account shows why it is held, as after a cancelled redo, [its own hooks](campaigns-hook-is-silent-when-tape-is-down.md) are told.

**Test.** `tests/core/views/test_awaited.py`: `a_steps_own_hook_hears_that_its_parent_is_held`.
