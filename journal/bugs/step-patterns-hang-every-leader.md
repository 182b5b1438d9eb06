# A step with 20,000 patterns stopped each leader in turn

A model tester found it on real processes. Each name took 9 ms of the event loop, and `cancel` could not get through.

**Cause.** The manual's limit of 100 patterns with wildcards was not applied to steps, and all were joined into one
expression.

**Fix.** New steps are held to the limit (`coordinator/bounds.py`), and whole names are looked up in a set. For a step
that is stored already, each pattern is tried only on names that hold its rarest plain part (`core/steps/patterns.py`).

**Test.** `tests/coordinator/test_bounds.py`, `test_a_submission_past_a_limit_is_refused` and
`test_a_stored_step_with_thousands_of_patterns_is_quick_and_right`. It fails on e457525. The tester's script now holds,
with its trigger and without.

**Cost.** None for 100 patterns or fewer.

**On the way.** Stopping such a stored step would have been simpler, but one with 150 patterns works today. Thousands of
stored patterns with no plain part at all are still slow.
