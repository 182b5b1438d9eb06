# `--second-copies` refused a listing with two copies of a file

Found by a model tester, on real processes.

**How it showed.** It was said to contradict itself.

**Cause.** Every row's `copy` was set to 2 before the rows were compared.

**Fix.** The copies are ranked as listed, and marked as seconds afterwards. A known file keeps its first copy and gets the lowest. A new one keeps two.

**Test.** `test_a_mirror_with_two_copies_gives_its_lowest_as_the_second` and the next, in tests/inputs/test_inventory_copies.py.

**Cost, and what else was considered.** Adding 1 to each number was the first idea. By reading, a repack at the mirror would then have erased the first copy.
