# Nothing said that a late destination would never get the removed outputs

A model tester found it on real processes. It got 0 of 6.

**Cause.** `amend` counted only dropped outputs, and only if there had been a destination.

**Fix.** It also counts those that were deleted or removed as intermediate.

**Test.** `tests/core/outputs/test_places.py`, `test_a_late_destination_counts_the_outputs_that_it_will_never_get`.

**Cost.** None. `wait` treats them as it does dropped outputs after a move.
