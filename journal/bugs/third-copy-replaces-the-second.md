# A third copy's listing replaced the second copy

Found by a model tester, on real processes.

**How it showed.** Each repeat of the two listings changed the entry again.

**Cause.** `copy` only ordered a listing's own rows, and did not reach the leader. A listing of copies 2 and 3 likewise replaced the first.

**Fix.** A listing marks such rows in a column `spare`. They take a known file's places, and still show another size or checksum. Beside a second copy they are dropped.

**Test.** `test_copies_after_the_second_are_left_out_in_any_order` in tests/inputs/test_inventory_copies.py.

**Cost, and what else was considered.** Dropping the rows would lose a file that has only a third copy. Refusing them would bar a cartridge with mixed copies.
