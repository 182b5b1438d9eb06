# One closed folder stopped all drops

Found by a model tester, on real processes. It came with the [look before a removal](../seen-before-removal.md).

**How it showed.** One task's folder got mode 000 before a step had read its output. Nothing more was dropped, and the production stopped at 53 of 200 tasks, with an alarm.

**Cause.** One path's error failed the whole look, and that output was in each new one.

**Fix.** Once [three nodes have failed](one-node-denied-refuses-delete-and-collect.md) in a row, a file that cannot be seen counts as missing, if the place itself passes its check. Only that output is delivered again, and its failure raises the alarm.

**Test.** `tests/storage/export/test_folder_doubts.py`, `test_one_folder_that_fails_keeps_no_other_from_being_seen`.

**Cost.** A `collect` whose successor has such a file still waits, with an alarm.
