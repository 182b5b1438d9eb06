# A cancel during an open campaign's intake spoilt its books

Found by a model tester, on real processes.

**How it showed.** Its manifest had fewer rows than it had tasks, and commands about it failed.

**Cause.** The cancelled campaign went to the shelf, where columns cannot grow. The tasks that were being planned were then added to it.

**Fix.** A campaign with waiting tasks is not shelved. That also makes a log with such records replay rightly, which refusing to add the tasks would not.

**Test.** `test_a_campaign_that_is_cancelled_as_it_takes_in_tasks_keeps_its_books` in tests/core/campaigns/test_growth.py.

**Cost, and what else was considered.** Such a campaign's columns stay in memory, 16 bytes a task.
