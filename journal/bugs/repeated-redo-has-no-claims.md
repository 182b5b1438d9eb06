# A redo that rode out a failover was answered before it had claims

A model tester found it on real processes. The leader died between recording a redo and answering. The repeat exited
with 0 while the campaign was queued, and its eight staged inputs were deleted.

**Cause.** `superseding.redo` sent the answer of `Redos.repeat` after a mere `confirm`.

**Fix.** The repeat goes through the core (`Engine.answer_when_claims_bind`). It waits for the fence and for the
campaign to settle, or says that it is queued, as a first redo does. That covers a step's redo with a linked campaign,
and repeats of `resume` and `retry`.

**Test.** `tests/coordinator/test_calls.py`, `test_a_repeated_redo_says_that_it_has_no_claims`. It fails on e457525. The
tester's script now holds, with its trigger and without.

**Cost.** A repeat may wait as long as the first would have.
