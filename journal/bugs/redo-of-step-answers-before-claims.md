# A redo of a `with_raw` step was answered before its tasks had claims

Found by a model tester, on real processes.

**How it showed.** A campaign that shared six staged files was cancelled just after the answer. All six were deleted, and read again.

**Cause.** `Redos.in_place` replied at once.

**Fix.** It waits in `Intake.when_claims_bind` like every command that adds claims, and so does its repeat. If the tasks are turned away, or a minute passes, the answer says that they are queued. See [the design](../steps-behind.md). A first version left those words out if the minute had passed before the new rows were even indexed.

**Test.** `test_the_redo_of_a_step_is_answered_with_its_claims_or_says_that_it_has_none`, in `tests/core/steps/test_raw_behind.py`.

**Cost.** The answer waits for one plan.
