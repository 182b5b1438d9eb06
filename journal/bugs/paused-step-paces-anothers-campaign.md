# Another owner's paused step paces a campaign that is later made intermediate, or given `drop`

**Open.** A model found it while it fixed [others-step-removes-intermediates](others-step-removes-intermediates.md).

**Cause.** The step claims each output until it has read it, so those outputs fill the campaign's part of the output area.

**Why it stays.** Three changes were weighed, and none was built. Letting the claims lapse deletes outputs that a step has yet to read, against
the second promise, and its owner may not redo another's campaign. Leaving those outputs out of the pace only moves the stop to a
full output area, which stops every campaign. Refusing the `amend` leaves a campaign that does not fit either. `why` names the step,
and its owner or an operator can resume or cancel it.

**Test.** `tests/test_remainders.py`, `another_owners_paused_step_does_not_stop_a_production`, is expected to fail.
