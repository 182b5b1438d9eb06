# A listing that was cut in its last checksum was accepted

Found by a model tester, on real processes.

**How it showed.** `4926eef9` was read as `004926ee`. That sound file failed every recall, and the later rows were missing.

**Cause.** The columns that were checked for a cut end were a list, which lacked the checksums, `file`, `mtime` and the second copy's cartridge. A cut was also seen only in a number, or in the start of another cell.

**Fix.** Every last column that is read is checked, but for a task table's `file`, which is looked up later. A new cell that is shorter than another is in doubt too, and so is the only empty one.

**Test.** `test_a_listing_that_is_cut_anywhere_in_its_last_cell_is_refused` in tests/inputs/test_slips.py.

**Cost, and what else was considered.** More whole files with no last newline are refused, with the cure. Doubting every empty last cell refused the manual's own two-row example, so that takes three rows. An older test's table ended in `806,400` under `4,000,000,000`, which may well be cut, and got a newline.
