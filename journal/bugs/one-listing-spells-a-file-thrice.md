# One listing made three entries of one file

Found by a model tester, on real processes.

**How it showed.** `/j/1`, `j/1` and `//j/1` each became an entry.

**Cause.** Spellings were compared only with the inventory.

**Fix.** Such a listing is [refused](correct-adds-a-twin.md).

**Test.** `test_two_spellings_in_one_listing_are_refused` in tests/coordinator/test_preparation.py.
