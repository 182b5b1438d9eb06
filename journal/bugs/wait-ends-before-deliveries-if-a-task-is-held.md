# One held task ended `wait` before the deliveries

Found by a model tester, on real processes.

**How it showed.** The destination was out for 15 s. `wait` exited with 3 with nothing delivered, and seven outputs followed unaided.

**Cause.** Only a campaign that had ended was kept open for its deliveries.

**Fix.** A held one has no `ending` while it has outputs that can still be delivered. Its row says so in `delivers`. Calling it `running` was tried first, and hid the held task from whatever goes by the state.

**Test.** `tests/core/views/test_awaited_steps.py`: `a_held_task_does_not_end_it_before_the_deliveries`.

**Cost, and what else was considered.** With a held task and a dead destination, `wait` now goes on, as it does with the dead destination alone.
