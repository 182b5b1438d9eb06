# `resume` and `--missing-inputs` did not get through a reduction

**Found** by a model tester, on real processes. After `cancel` of one round, `resume` of the paused reduction was refused for good. `redo total --missing-inputs` said "nothing to change" while a round was held.

**Cause.** [A command was checked as sent, and then became others](../commands-as-a-whole.md). Only some kinds of redo were expanded, and one cancelled round refused for all.

**Fix.** Every kind of redo is expanded. A round cannot be cancelled alone, and one that an earlier release cancelled is left out.

**Tests.** In `tests/coordinator/test_expansions.py`: `test_a_reduction_with_a_round_that_an_earlier_release_cancelled_can_be_resumed`, `test_missing_inputs_reaches_the_rounds`.
