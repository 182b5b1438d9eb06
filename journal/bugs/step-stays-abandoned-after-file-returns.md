# A `with_raw` step's task stayed abandoned after its retired file had come back

Found by a model tester, on real processes.

**How it showed.** After `retire`, `add`, and `retry` of the parent's task, the parent was complete and the step was not.

**Cause.** `retire` abandoned the step's task as its owner would, so it no longer followed the parent's.

**Fix.** That of [the abandoned parent](abandon-in-parent-deletes-unread-outputs.md).

**Test.** `test_a_group_comes_back_with_all_its_inputs`, in `tests/core/steps/test_raw_outputs.py`.

**Cost.** None. A task that an earlier release abandoned so needs `retry` by name.
