# `inventory correct` took a file that was written anew further along its cartridge for one that had only moved

Two model testers found it on real processes. With `order` listings and no checksums, `correct` said "1 moved", the staged copy stayed, 40 of 40 tasks committed on the old bytes, and `outdated` was empty.

**Cause.** Only an offset estimated from the order was stored. An estimate depends on what else the listing holds, so `correct` ignored it, and no place on the same cartridge was new. Likewise any place on the second copy's cartridge passed for the second copy.

**Fix.** The stored tables have the optional columns `order` and `second_order`. Two places are the same if cartridge and order are, or cartridge and offset where either has no order. A row that gives a known offset, as an export does, leaves the order.
Comparing the estimates alone was rejected: one corrected size shifts every later file, and a listing of one row shifts that row.

**Cost.** 8 or 16 bytes a file in stored tables. An entry from an earlier release has no order, so `correct` takes any other estimate for a new place, which errs towards redoing. Adding the old listing once more records the orders, and counts as moves.

**Test.** `tests/inputs/test_inventory_repacks.py`. The scripts hold, with their triggers and without.
