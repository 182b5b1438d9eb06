# A node that was stopped just short of an unlink deleted a staged file that had been claimed since

**How it showed.** A model tester found it. The node was paused between its last check and the unlink, a `submit` was accepted,
and the copy went when the node woke.

**Cause.** No check can be atomic with an unlink.

**Fix.** [A delete has two steps](r02-delayed-link-deletes-after-claim.md), of which the first can be undone. That entry also
says what remains.

**Test.** In `tests/storage/test_parting.py`, `a_copy_comes_back_if_its_delete_is_not_confirmed` and the others. The tester's
script now holds, with its trigger and without, but its trigger names the old path and no longer fires. So we also held the node
for 25 s just short of the rename: the `submit` was accepted with the copy in the buffer, and the copy was there and served after
the node woke.

**Cost.** Nothing that we know of.
