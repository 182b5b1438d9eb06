# After a move, no manifest told of a redo until a new output was delivered

A model tester found it on real processes. By the cursor, six bad outputs stood for ever.

**Cause.** The clerk did nothing at a place that had no manifest yet.

**Fix.** It works wherever the family has manifests at any place. If the campaign has no destination left to tell, the cursor is refused.

**Test.** `tests/core/outputs/test_places.py`, `test_the_cursor_tells_of_a_redo_after_a_move_that_has_delivered_nothing`, and the next.

**Cost.** Such a campaign is `delivering` while its new place is down.
