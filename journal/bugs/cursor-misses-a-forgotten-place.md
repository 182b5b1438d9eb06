# A cursor passed over a destination that a restore had forgotten

Found by a model tester. A campaign moved to another destination and back, and a restore forgot both moves. Nobody then corrects the manifests at the
forgotten place, so a client that had read them kept outputs that no longer stood.

**First fix.** After a restore, look for the cursor's own manifest. That finds a cursor which ends at the forgotten place, but not one that has come back.

| second fix | verdict |
| --- | --- |
| Refuse every cursor from before a restore | Each follower would begin again after each restore, though nearly all can be told what is forgotten |
| Each manifest names the one before it | A new field, and a search at each first request. Not built |
| The cursor carries a CRC of the places that the catalog knew | Chosen. It replaces the search, and also refuses another campaign's cursor |

The cursor is now text, which also spares it from JSON readers that round large numbers.

**Test.** `test_a_cursor_that_has_passed_a_forgotten_destination_is_refused`, whose second case was expected to fail.
