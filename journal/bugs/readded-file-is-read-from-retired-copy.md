# A file that was listed anew in one library kept only its stale place in another

Found by a model tester, on real processes.

**How it showed.** A file of `main` and `east` was retired, and added again for `east` with no position. It got `main`'s place alone, and the retired content committed. `correct --library east` likewise left it unreadable (`correct-keeps-the-stale-library`).

**Cause.** A row with no position that matched either copy was given the first copy's place, so that it would change nothing. That is right only while the entry's content stands.

**Fix.** A row that names its library or cartridge keeps it, if the file was retired or is corrected to another size or checksum.

**Test.** `test_a_retired_file_comes_back_in_the_library_that_lists_it` and the one before it, in `tests/inputs/test_inventory_copies.py`.

**Cost, and what else was considered.** A row that only implies `main` still gets the first copy's place, since a scan's table of differing files names no library.
