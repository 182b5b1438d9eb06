# A destination's manifests went on listing an output that was in doubt

A model found it by reading. Format 4 could put a delivered output in doubt. After the upgrade it no longer stood, but its last event at the destination was `delivered`.

**Cause.** The manifests were told of only one of the two flaws that an owner can lift.

**Fix.** Both are the event `outdated`. An excuse gives `reinstated`, and a redo gives `superseded`. A new kind of event would have passed for unknown with the programs that read manifests.

**Test.** `tests/core/outputs/test_review.py`, `test_the_manifests_no_longer_list_a_delivered_output_that_is_in_doubt`.
