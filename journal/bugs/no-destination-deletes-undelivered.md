# `amend --no-destination` said that undelivered outputs stay, and intermediate ones were deleted at once

**How it showed.** A model tester found it. A broken destination's alarm offers that command. The outputs had been
read by a step, and never reached any destination.

**Cause.** Only the destination kept them, and the answer took no account of `intermediate`.

**Fix.** The outputs that are owed at that moment get a flag, and are removed only after some destination has them,
or by `outputs --delete`.

**Test.** In `tests/core/steps/test_removals.py`, `what_was_owed_to_a_destination_stays_when_that_is_removed`.
The tester's script holds, with its trigger and without.

**Cost.** A flag in the catalog. The command no longer frees their room.

**On the way.** Asking first would have made the answer true as well, but a program that uses the API is never
asked.
