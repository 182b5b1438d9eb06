# Claimed copies that an old disk brings back are deleted

**Open.** It was in the project's own records, and a model tester showed it on real processes. The disk had one file each of eight tasks, each of which needs 26 of the buffer's 30 places, and all eight went.

**Cause.** With all of them kept, the first task to run would need 26 + 7 places. So no fix keeps every copy, the cap and the campaign's end.

**Tried.** More was deleted than had to be. The leader now keeps those that are due first in the fixed order, as many as that order can be proven with (`guard.surplus`, a bisection beside the loop). The script loses 4 of 8. One more would fit on a single node: the proof allows for gaps on three.

**Test.** `tests/core/buffer/test_copies_last.py`, `test_of_the_copies_that_an_old_disk_brings_back_only_those_in_the_way_go`, fails without that. A test in `test_gridlock.py` expected the first task's own file to be read again, and now expects it not to be. The script in `tests/open_bugs` shows the rest.

**Cost.** A few more proofs, only when no order fits.

**No fix is possible.** A model looked again. Keep all eight, and any task needs 33 places of 30, so none ever ends. The copies cannot wait outside the cap, which counts
a file from its first byte to its unlink. Nor can admission prevent the state, since a disk may come back from any earlier day, with the files of campaigns that have long ended.
