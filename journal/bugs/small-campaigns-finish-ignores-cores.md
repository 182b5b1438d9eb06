# A request's finish ignored its cores

Found by a model tester, on real processes.

**How it showed.** `status` gave it 6 s more, and it took 40.

**Cause.** A request's end is worked out apart from the others', and its open tasks were divided by slots.

**Fix.** They are divided by [the tasks that fit at once](plan-ignores-what-a-task-needs.md).

**Test.** `tests/core/forecast/test_proposal.py`: `a_requests_end_allows_for_its_cores`.
