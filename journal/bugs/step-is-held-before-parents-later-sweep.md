# A step was `held` while its parent had a later sweep to come

Found by a model tester, on real processes.

**How it showed.** The parent had one held task and one deferred. `wait` for the step exited with 3, and the step then committed unaided.

**Cause.** The parent's state allowed for the sweep. The step's went by the parent's reason, which names only the held task.

**Fix.** Both ask `Preemption.owes_a_sweep`.

**Test.** `tests/core/views/test_awaited.py`: `a_step_is_not_held_while_its_parent_has_a_later_sweep_to_come`.
