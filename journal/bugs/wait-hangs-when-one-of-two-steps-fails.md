# `wait` hung if one of two steps failed

Found by a model tester, on real processes.

**How it showed.** The failing step stopped the intermediate parent, and so the other step.

**Cause.** The client added a campaign once all its blockers were stopped. The parent and the sound step are each other's blockers.

**Fix.** It drops those that also wait for anything else, and of the rest takes those that lead to a stopped one.

**Test.** `tests/core/views/test_awaited_steps.py`: `it_ends_if_one_of_two_steps_fails_and_so_stops_the_parent_and_the_other`.
