# `cancel` did nothing to a step that had ended

**Found** by a model tester, on real processes. The finished rounds of a cancelled reduction ran again after a redo, and used up the new intermediate outputs. A finished `with_raw` step of a trial was delivered, though it had been cancelled.

**Cause.** `cancel` answered "has finished". But a step runs again whenever its parent is redone.

**Fix.** `cancel` is recorded for such a step. A reduction keeps only the ended rounds that a further step reads, as the manual's cure for too many files needs.

**Tests.** In `tests/coordinator/test_expansions.py`: `test_the_ended_rounds_of_a_cancelled_reduction_never_run_again`, `test_a_step_that_has_ended_in_a_trial_loses_its_destination_with_cancel`.
