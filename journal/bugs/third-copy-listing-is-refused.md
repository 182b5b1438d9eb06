# A listing with a lone third copy was refused whole

Found by a model tester, on real processes.

**How it showed.** The leader said that the column `spare` had booleans.

**Cause.** [The fix](third-copy-replaces-the-second.md) added a kind of column that uploads refuse. Its test left the upload out, and its script counted the refusal as a cure: the very slip that [fixing-bugs](../fixing-bugs.md) records.

**Fix.** The column has numbers.

**Test.** tests/inputs/test_inventory_copies.py now passes each listing through the upload.
