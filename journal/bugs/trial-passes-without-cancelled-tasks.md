# A trial passed without the tasks of a cancelled rerun

**Found** by a model tester, on real processes. After a rerun that hung was cancelled, the next `amend` skipped its tasks, and `approve` needed no `--anyway`.

**Cause.** Those tasks counted as abandoned, and belonged to a revision that was withdrawn already.

**Fix.** `trials.without_output` counts all that nobody has given up. `amend` redoes the withdrawn revision too, which takes them up.

**Tests.** In `tests/coordinator/test_expansions.py`: `test_the_tasks_of_a_cancelled_rerun_bar_approval_and_run_with_the_next`.
