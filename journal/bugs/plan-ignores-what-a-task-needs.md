# `plan` gave every slot to tasks that needed a whole worker

Found by a model tester, on real processes.

**How it showed.** With `cores = 8` it said 8 s, and the campaign took 49. `memory` and `max_running` were ignored too.

**Cause.** A proposed campaign or step got all the slots of its pools.

**Fix.** `forecast/crew.py` counts the tasks that fit at once, for `plan` and `status` alike.

**Test.** `tests/core/forecast/test_proposal.py`: `only_so_many_tasks_are_planned_at_once_as_can_run`.

**Cost, and what else was considered.** With `--inventory` no worker is known, so `plan` says that it takes each slot to fit a task.
