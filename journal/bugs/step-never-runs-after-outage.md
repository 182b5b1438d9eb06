# A large step never ran again after its storage nodes had been away

**How it showed.** A model tester found it. Nothing committed once they were back.

**Cause.** It is [this bug](resumed-step-never-runs.md).

**Fix.** The same.

**Test.** In `tests/core/steps/test_feeder.py`,
`a_step_with_a_full_window_goes_on_after_its_inputs_were_out_of_reach`. The tester's script holds, with its trigger
and without.

**Cost.** None.
