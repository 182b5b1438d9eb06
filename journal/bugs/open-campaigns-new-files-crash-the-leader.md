# New files of an open campaign crashed the leader

Found by a model tester, on real processes.

**How it showed.** `inventory add` ended the leader with an IndexError, when another campaign staged the new files while their plan was being made.

**Cause.** A plan that reads had overtaken was followed all the same, but the tasks that it was to let in were not added. The starter then looked at tasks that did not exist.

**Fix.** Such a plan is dropped. Reads stop until the next, as for any overtaken plan.

**Test.** `test_a_plan_that_is_overtaken_starts_none_of_the_tasks_that_it_was_to_let_in` in tests/core/campaigns/test_growth.py.

**Cost, and what else was considered.** Four scenes in virtual time overtook the plan, and none crashed: that also takes a change of budgets while a new task is due. So the test asserts the cause, that no plan in force names a task which the catalog lacks.
