# After a redo of its parent, a `with_raw` step had no claims until the next plan

Found by a model tester, on real processes.

**How it showed.** A redo of 6 files took 12 reads, beside a large campaign that made plans slow.

**Cause.** The redo was a request and ran at once. The step's repeated tasks had several inputs, and waited for a plan.

**Fix.** [A parent commits nothing while its step is behind](../steps-behind.md), which also has the options that lost.

**Test.** `test_a_small_redo_waits_for_the_plan_that_lets_its_step_in`, in `tests/core/steps/test_raw_behind.py`. The trials have the rule "step outrun".

**Cost.** The parent's commits, and the answer, wait for one plan.
