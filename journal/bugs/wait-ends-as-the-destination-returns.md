# A healthy campaign was `held` for a moment as its destination returned

Found by a model tester, on real processes.

**How it showed.** A `wait` that polled within some 30 ms ended at 96 tasks of 400. It was a regression of [this fix](wait-hangs-when-parents-attempts-cannot-store.md).

**Cause.** A campaign that was held back, with nothing deliverable, was taken to have only refused outputs. For one step that is also true of one that has delivered them all.

**Fix.** It must have a refused output.

**Test.** `tests/core/views/test_awaited_steps.py`: `a_campaign_that_was_held_back_for_its_destination_is_not_held_once_all_has_arrived`.
