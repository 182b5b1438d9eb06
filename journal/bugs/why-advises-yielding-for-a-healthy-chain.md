# `why` advised yielding, or more workers, to a request behind half-read tasks

Found by a model, in a simulation of a long chain beside many requests.

**How it showed.** A request was told that `--yield-after` ends such waits, or that another request with nothing to run lacked slots.

**Cause.** The first was added to every wait for a campaign, though only sick ones yield. The second was said of any healthy sharer that was over budget.

**Fix.** Yielding is advised only if a blocker cannot run. A sharer with nothing to run is said to have half-read tasks, and `suspend` is offered.

**Test.** `tests/core/views/test_awaited.py`: `requests_behind_half_read_tasks_are_advised_neither_yielding_nor_workers`.
