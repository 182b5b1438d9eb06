# Closing the leases gave up on a commit after 30 s

A model tester found it at 81d249f5. The program exited with 0, and its result was lost.

**Cause.** The wait had a limit that `commit` lacks.

**Fix.** It waits for each verdict, or until its worker ends. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_leases.py`, `test_closing_sets_no_time_limit_on_a_commit_that_is_under_way`.
