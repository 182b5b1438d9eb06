# A listed table that was added to another cluster lost its mark of estimates

Found by a model tester, on real processes.

**How it showed.** That cluster's own unedited table was refused by `inventory correct`.

**Cause.** [The mark](listed-table-cannot-be-corrected.md) came only from a stored order, and the table has none.

**Fix.** A marked row is stored with the order `ROUGH`. Such places are still compared by their offsets.

**Test.** `tests/inputs/test_inventory_listed.py`.

**Cost.** None.
