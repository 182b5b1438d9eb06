# A redo that was sent to a folder that its root had left delivered into a bare mount point

Found by a model tester, on real processes. 0.2.0 has it too.

**How it showed.** A campaign delivered to a share, and was amended to another folder. Its redo was amended back by its own name, with `drop`, while the share was unmounted. The outputs went into the mount point and were dropped, and `wait` exited with 0.

**Cause.** [Each campaign remembered](amend-back-forgets-the-mark.md) the marks of the folders that it had left, but its family asked only those members that were still there.

**Sibling.** A folder with no mark (it takes none, or 0.2.0 delivered to it) was not remembered at all. It counted as new, and was made again, after an amend away and back, or one that had every output delivered anew, such as `--drop`.

**Fix.** A route asks the whole family for what it remembers of the place. A place is remembered even with no mark, whenever the facts that showed its use are reset.

**Tests.** `test_a_redo_knows_the_mark_of_a_folder_that_its_root_has_left` in `tests/storage/export/test_folder.py`, and for the sibling `test_a_place_with_no_mark_is_never_new_again_once_outputs_went_there` in `tests/trials/test_deliveries.py`.
Each failed without the fix. The script and its control hold. The sibling was not run on real processes.

**Cost.** Whoever removes such a folder, and then sends any of the family back to it, has to make and mark it, as the alarms say. An unrelated campaign still makes its folder at its first delivery.
