# `second_library` was ignored without `second_cartridge`

Found by a model tester, on real processes.

**How it showed.** No second copy was recorded, and with `main` down no task ran.

**Cause.** `shelved` looked only at copies that had a column for their cartridge.

**Fix.** A second library with no cartridge gives a copy in that library's tranches.

**Test.** `test_a_second_library_needs_no_cartridge` in tests/inputs/test_inventory_copies.py.
