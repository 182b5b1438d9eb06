# A shared input with `../` a thousand times crashed each leader

A model tester found it on real processes. One `plan` by a reader left no majority, and no word in the logs.

**Cause.** Each `../` nested one Polars expression, which overflowed the stack of the leader's own process.

**Fix.** `companions.name` refuses an entry with more than 50, or of over 4,096 characters.

**Test.** `tests/coordinator/test_bounds.py`, `test_a_shared_input_cannot_nest_without_end`. It fails on e457525. The
tester's script now holds, with its trigger and without.

**Cost.** A new limit.
