# The second copy's own listing erased the first copy

Found by a model tester, on real processes.

**How it showed.** Files on A and B were both on B after B's listing was added again.

**Cause.** A row with one place was always taken for the first copy. A row marked as second erased the second in the same way, if it gave the first's place.

**Fix.** `_matched` first finds which copy a row tells of: the one on that cartridge, or else the only one in that library.

**Test.** tests/inputs/test_inventory_copies.py.

**Cost, and what else was considered.** An entry that has lost a copy gets it back when that cartridge's listing is added again.
