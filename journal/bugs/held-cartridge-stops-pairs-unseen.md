# A held cartridge stopped tasks with several inputs, with no alarm

Found by a model tester, on real processes.

**How it showed.** `why` said that the campaign went at the pace of the drives.

**Cause.** It asked whether all cartridges that were left were held. But those of the tasks' other inputs stay among them.

**Fix.** `libraries.all_tasks_need` asks whether each open task lacks a file from one. A library that is out had the same mistake.

**Test.** `tests/core/views/test_awaited.py`: `a_held_cartridge_is_named_if_each_task_needs_one_of_its_files`.

**Cost, and what else was considered.** Over 4,096 open tasks are sampled, so the alarm can rise while a very few could still run. `wait` does not depend on it.
