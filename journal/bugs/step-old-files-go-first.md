# A step's old file went before its new one was there

Found by a model tester, on real processes. Its script shows it in 0.2.0 too.

**How it showed.** A step was redone with `replace_superseded`, and a stray file was in the new one's way. The old file was removed, so the destination had neither. The new output stayed on the nodes.

**Cause and fix.** Old files go first where two tasks could have one path, and [every step's path passed for such a one](step-never-delivers-to-rclone.md).

**Test.** `test_a_steps_old_file_stays_while_its_new_one_is_refused`, in `tests/storage/export/test_folder.py`, failed without the fix. The script and its control hold.

**Cost.** None known.
