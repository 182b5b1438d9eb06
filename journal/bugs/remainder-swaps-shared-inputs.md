# Tasks that were run again from a remainder got their shared inputs in another order

A model tester found it on real processes. The bias and the flat changed places, and all committed.

**Cause.** A remainder lists shared inputs as rows. The fixed ones were moved to the end, and those that depend on a task's own stayed as its own. **Fix.** A row that the task gets anyway, for another of its rows, is
left to `shared`. A first row never is, nor one that only such a row implies. Leaving every row in place was the other choice, but a table that lists the bias first would then have given it as `{input}`.
It also ends a false refusal: the listed flat was asked for a header of its own.

**Test.** `tests/inputs/test_tables.py`, `test_a_remainder_gives_the_shared_inputs_in_their_first_order`, which fails on e457525. The tester's script now holds, with its trigger and without.
