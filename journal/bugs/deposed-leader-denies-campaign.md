# A leader that had been replaced said that a new campaign did not exist

A model tester found it on real processes. The old leader woke from a pause and answered 404, which is final, to 7 of 9
requests about things that its successor had accepted.

**Cause.** Handlers confirmed the lead only on their way to a good answer. A few reads never did.

**Fix.** `Api._on_leader` confirms before any refusal but a 503. Failures, skipped inputs, cartridges and plans confirm
too, and every change confirms before it begins.

**Test.** `tests/coordinator/test_calls.py`, `test_a_deposed_leader_gives_no_final_answer`. It fails on e457525. The
tester's script now holds, with its trigger and without.

**Cost.** An append for each such answer. `/metrics` and the charts' history are still not confirmed, since they must
answer without a majority.

A sibling: it also gave a 403 for a token that its successor had issued. It now confirms first, twice a second at most
(`test_a_deposed_leader_does_not_deny_a_token_that_is_new_to_it`).
