# `wait` got a 500 just after a `submit`

Found by a model tester, twice in the records of its loads on real processes. Its script for it never showed the bug.

**How it showed.** The list of campaigns failed with an `IndexError` in `rivals.with_backlogs`.

**Cause.** A new plan is taken up one step before the budgets follow it. A question in between looked up the new plan's columns in the old plan's table of shared bytes.

**Fix.** Views take the columns from the course, which exists only once the budgets match it. `Awaited._reads_for` had the same mistake, and now assumes meanwhile that a sharer may help. `unknowns._others` had compared only the tables' sizes.

**Test.** `tests/core/views/test_awaited.py`: `status_answers_between_a_new_plan_and_its_first_budgets`, which had the same traceback.

**Cost.** For that one step, `why` names no sharer's backlog.
