# After a move and a move back, `collect` never removed dropped outputs

A model tester found it on real processes. The manifests there listed them all the same.

**Cause.** A move forgot which outputs were listed, and only a new delivery said so again.

**Fix.** At a place to which it has come back, the clerk reads the manifests before it lists such an output as superseded. Until then `collect` is refused.

**What was weighed, and wrong guesses.** A pass at each return would need a record of its own. Tied to the listing, it is repeated by a new leader exactly if it was unfinished.

**Test.** `tests/core/outputs/test_places.py`, `test_dropped_outputs_can_be_collected_after_a_move_and_back`.

**Cost.** One pass over the manifests, at the first redo after a return. Outputs that 0.4.0 had already listed as superseded there need another move and return.
