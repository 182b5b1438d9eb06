# `scan` dropped the first copy of a file that was known only by its second

Found by a model tester, on real processes.

**How it showed.** It said "0 added", and with the mirror down no task ran.

**Cause.** Such an entry has its one place as both, and two tests took that for two copies.

**Fix.** `has_two_copies` says it once. The scanned copy becomes the first.

**Test.** `test_a_scan_finds_the_first_copy_of_a_second` in tests/inputs/test_inventory_copies.py.
