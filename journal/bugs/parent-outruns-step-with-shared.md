# A parent freed files before its `with_raw` step with `shared` had claimed them

Found by a model tester, on real processes.

**How it showed.** The shared file took over a minute to come. One `submit` of both campaigns then took 121 reads for 61 files.

**Cause.** The parent waited for the supplier to end, and not for the plan that let the step in.

**Fix.** [A parent commits nothing while its step is behind](../steps-behind.md), which also has the options that lost. A queued step of the same owner is behind from the moment at which its supplier ends.

**Test.** `test_a_parent_waits_from_the_supplier_s_end_until_the_step_is_let_in`, in `tests/core/steps/test_raw_behind.py`.

**Cost.** The parent's commits, and the answer, wait for one plan.
