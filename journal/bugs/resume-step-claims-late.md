# After `resume` of a suspended parent, its step got its claims a plan later

Found by a model tester, on real processes.

**How it showed.** 60 files took 120 reads.

**Cause.** The step asked for room only once a plan had let the parent in, and so needed a second plan.

**Fix.** [A parent commits nothing while its step is behind](../steps-behind.md), which also has the options that lost.

**Test.** `test_a_parent_that_comes_back_waits_for_its_step`, and `test_the_results_of_running_attempts_wait_too_and_none_runs_twice` for a `retry`, in `tests/core/steps/test_raw_behind.py`.

**Cost.** The parent's commits, and the answer, wait for one plan.
