# `amend --drop` called delivered outputs lost

A model tester destroyed two of five nodes after all 60 outputs were delivered. `amend --drop` then reported 6 as lost, and `wait` exited with 7.

**Cause.** A change of `drop`, `path` or the URL's spelling owes each output anew, and forgot that a manifest lists it.

**Fix.** The listing is kept while the place stays the same. A listed output with no copy counts as delivered again. It is not dropped, since nothing
has read it back and a spare may turn up.

**Left as it was,** and [since cured](delivered-outputs-called-lost.md). After a move to another place such an output is lost: the new place lacks it, and only a redo can supply it. So is one that a
release before 0.4.0 delivered and that no manifest lists yet.

**Test.** `test_a_delivered_output_is_not_lost_for_being_owed_to_the_same_place_again`, in `tests/core/outputs/test_redirect.py`.
