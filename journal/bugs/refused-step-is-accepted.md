# `submit` of a step exited 2, and the step was running

**Found** by a model tester, on real processes. A second tester found it.

**Cause.** That of [bug-refused-step-is-submitted.md](refused-step-is-submitted.md).

**Fix.** The same.

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_step_whose_shared_file_is_refused_leaves_no_trace`. It fails
on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** No more than there.
