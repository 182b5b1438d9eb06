# A redo, or `amend --drop`, made a missing destination again on a node's own disk

A model tester found it on real processes. The outage's alarm cleared, and outputs were dropped into that folder.

**Cause.** "Nothing was ever delivered here" was read from a count, which those commands set back to 0, and which a redo begins at. **Fix.** A folder is made only while no member of the family has its
[mark](unmounted-mount-point-unnoticed.md), or a delivery there. It cost nothing more.

**Test.** `tests/storage/export/test_folder.py`, `test_a_share_that_is_unmounted_gets_its_outputs_when_it_is_back`, which fails on e457525. The tester's script now holds, with its trigger and without.
