# A move back to an earlier folder removed the files that `collect` was to leave there

A model tester found it on real processes. They were the last copies, and `amend` asked nothing.

**Cause.** The flag `DOOMED` belonged to no place, so the clerk carried it out wherever the campaign went.

**Fix.** A change that adds a place ends the collection, and says how much was left. `owed.to_collect` alone says what may be removed.

**What was weighed, and wrong guesses.** To clear `COLLECTED` too would have made the next `collect` say that removed files "stay where they went".

**Test.** `tests/core/outputs/test_places.py`, `test_a_collect_holds_only_for_the_place_that_it_named`.

**Cost.** A `collect` that a change interrupts must be given again.
