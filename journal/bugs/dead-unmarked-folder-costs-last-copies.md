# A dead folder with no mark cost the last copies of its outputs

Found by a model tester, on real processes.

**How it showed.** The nodes could write only to its subfolders. Its share died, and `drop` after a step, or a plain delete, removed the copies with no alarm.

**Cause.** The look before such a removal skipped folders with no mark.

**Fix.** They are looked at too, and must not be empty. Nothing tells such a folder from its replacement, so once it is seen to be gone, all that the nodes still have is owed again.

**Test.** `tests/core/outputs/test_lookout.py`, `test_outputs_are_delivered_again_once_a_share_with_no_mark_was_seen_to_be_gone`; `tests/storage/export/test_folder_doubts.py`, `test_a_look_finds_a_share_with_no_mark_gone`.

**Cost, and what else was considered.** After a mere outage those outputs are read back once. Only to wait would drop them as soon as a new, empty share passed the look. A share that is replaced between two looks is not noticed: to look for the files themselves would refuse an owner who has moved them away.
