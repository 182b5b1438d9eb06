# An output that had never arrived was listed as standing

A model tester redid an output whose path was taken, restored an earlier backup and gave `resume`. The manifests said `reinstated`, with no `delivered` before it.

**Cause.** Every standing output with a retraction was reinstated.

**Fix.** Only one that has arrived is. Any other stands again by its delivery.

**Test.** `test_an_output_that_never_arrived_is_not_reinstated`, in `tests/core/outputs/test_recap.py`.
