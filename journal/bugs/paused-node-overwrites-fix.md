# A storage node that woke from a pause completed its upload on top of the fix

A model tester found it on real processes. The node was paused during the last parts of an upload. The other holder delivered the output, a redo replaced it and was dropped, and the node woke.

**Cause.** It asked whether its order still held only while it read pieces, and the reservation did not fence its first holder. **Fix.** That of [the step's old upload](step-redo-overwritten-by-old-upload.md): asking again only narrows
the window, so the store decides.

I left the removal of a superseded file as a check and then a delete, thinking that only a paused node could fall between them. [That was wrong](sibling-removes-the-new-file.md).

**Test.** `tests/storage/export/test_export_races.py`, `test_a_late_upload_does_not_land_on_the_output_that_supersedes_it`, which fails on e457525. The tester's script now holds, with its trigger and without.
