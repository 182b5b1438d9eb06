# `collect` left the files of a folder that had been copied to a new disk without its mark

A model tester found it on real processes. It came with [the fix for replaced folders](replaced-folder-is-never-filled-again.md), which took each new folder for empty.

**Fix.** The clerk reads a replaced folder's manifests, as it does [after a return](amend-and-back-disables-collect.md). That pass goes past lost manifests, since an empty folder lacks all the earlier ones.

**Test.** `tests/storage/export/test_folder.py`, `test_a_folder_that_was_copied_without_its_mark_can_be_collected`.

**Cost.** One pass over the manifests at the next redo.
