# A campaign that was amended back to an earlier folder had forgotten its mark

A model tester suspected it from the code, and a test on real processes confirmed it: with the share unmounted, the outputs went into the bare mount point, and were dropped.

**Cause.** The catalog kept only the mark of the latest destination.

**Fix.** It keeps those of the folders that a campaign has left, in a new last field. A mark that an older checkpoint has already lost stays lost.

**Cost.** Whoever removes the folder and then amends back to it has to make and mark it, as the alarms say.

**Test.** `test_a_folder_that_a_campaign_comes_back_to_must_be_the_same`, in `tests/storage/export/test_folder.py`, fails without the fix.
