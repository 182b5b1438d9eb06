# A redo's file was kept out by the folder that its superseded files had been in

A model tester found it on real processes. Neither version was at the destination.

**Cause.** Removing the old files left their folder. **Fix.** It had been mended as a [sibling](redo-file-replaces-its-sibling.md) by the time that it was found: empty folders at a new file's path go.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_file_and_a_folder_may_take_each_others_place`, which fails on e457525. The tester's script now holds, with its trigger and without.
