# One node without the right to read failed every delete and `collect`

Found by a model tester, on real processes. It came with the first fix for [a closed folder](one-closed-folder-stops-all-drops.md).

**How it showed.** One of three nodes could not read the tasks' folders. Both commands failed three times, with every file there.

**Cause.** Its errors counted as missing files, so no other node was asked.

**Fix.** An error fails the order again, which passes it to the next node. Only after three such failures is a node told to go past errors, and never for a `collect`.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_one_folder_that_fails_keeps_no_other_from_being_seen`; `tests/core/outputs/test_lookout.py`, `test_a_file_that_fails_holds_up_no_other_drop_once_other_nodes_have_tried`.

**Cost.** One more field in an order.
