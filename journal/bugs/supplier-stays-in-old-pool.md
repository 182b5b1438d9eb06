# `amend STEP --pools` did not reach `STEP.shared`

A model tester saw it once on real processes, and left it as a lead.

**How it showed.** The step went on waiting for its shared files, whose copying waited for the old pool.

**Cause.** The supplier took the step's pools only at submission.

**Fix.** `amend` gives the supplier and its redos the new pools too. The first try worked.

**Test.** `test_a_step_takes_its_supplier_along_to_another_pool`, in `tests/core/steps/test_cascade_lacking.py`.

**Cost.** None.
