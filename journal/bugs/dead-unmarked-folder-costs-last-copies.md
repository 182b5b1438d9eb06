# A dead folder with no mark cost the last copies of its outputs

Found by a model tester, on real processes.

**How it showed.** The nodes could write only to its subfolders. Its share died, and `drop` after a step, or a plain delete, removed the copies with no alarm.

**Cause.** The look before such a removal judged the folder, and not the files. At first it skipped folders with no mark.

**First fix.** Such a folder had to be not empty, and once it was seen to be gone, all was owed again. That left a share that was replaced between two looks, one below a destination that 0.4.0 had filled, and a folder that lost files and kept its mark.
On real processes each of those cost all 6 outputs, by `drop`, as intermediates, by a delete and by `collect`.

**Fix.** A node [looks for the files themselves](../seen-before-removal.md). None of those cases then cost an output. The look needs nothing that 0.4.0 did not record.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_share_with_no_mark_that_is_replaced_unseen_costs_no_last_copy` and those after it; `tests/storage/export/test_folder_doubts.py`, `test_a_look_counts_only_whole_files`.

**Cost.** An owner who has moved files away must say so for a delete or a `collect`, and gets a second time those that a step had yet to read. That cost was why the files were not looked for at first.
