# After one file moved, an inventory with 2 GiB of datasets' names took no more work

A model tester found it on real processes. `submit` and `inventory add` said "perhaps out of memory" from then on.

**Cause.** Arrow's `take` joins a column's chunks, and plain strings have 32-bit offsets.

**Fix.** `tables.inventory` widens such a column first, which also mends the `take` of `retire` and of matching by name.
An error in a bulk process now comes back with its own cause.

**Test.** `tests/coordinator/test_bounds.py`, `test_a_file_can_move_in_an_inventory_with_over_2_gib_of_datasets`. It
fails on e457525. The tester's script now holds. Its control was not run again.

**Cost.** 8 bytes a file in the bulk process, for such an inventory only.
