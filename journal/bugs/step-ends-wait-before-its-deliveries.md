# A parent's held task ended `wait` before its step's deliveries

Found by a model tester, on real processes.

**How it showed.** None of seven outputs had been delivered, and they followed unaided.

**Cause.** The step takes its parent's state after `delivers` has been worked out.

**Fix.** It is also worked out for a step that waits for its parent. A hold for a forgotten redo clears it, since that stops deliveries.

**Test.** `tests/core/views/test_awaited_steps.py`: `a_parents_held_task_does_not_end_it_before_the_steps_deliveries`. The forgotten redo has no test of its own.
