# One owner's command superseded another owner's outputs

**Found** by a model tester, on real processes. Bob's redo of his reduction, or his `amend` of a step in Ann's trial, read tape in Ann's name and superseded her delivered outputs. Two testers found each.

**Cause.** [A command was checked as sent, and then became others](../commands-as-a-whole.md). The check of rights climbed from the named step, and only for a `redo`. It stopped at the last round, which lacked nothing.

**Fix.** `reach.require_own` looks at the parts that the redo has selected, in every review.

**Tests.** In `tests/coordinator/test_expansions.py`: `test_a_redo_of_a_reduction_takes_no_output_of_another_owner`, `test_an_amendment_in_a_trial_takes_no_output_of_another_owner`.
