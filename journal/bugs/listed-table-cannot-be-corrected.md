# `inventory correct` refused the table that `inventory list` had written

Found by a model tester, on real processes.

**How it showed.** For files that were added by `order`, a raised size was refused as an overlap. So was the unedited table, if a cartridge had come in two listings.

**Cause.** The table gave estimated offsets as `position`, with nothing to tell them from true ones. By reading, a corrected row also lost its order.

**Fix.** The table ends with the column `position_estimated`, and such rows may overlap. A correction at a known place keeps its order.

**What else was considered.** Listing `order` in place of `position` cannot serve an inventory that has both kinds. Leaving the check to the leader would not help `simulate`, or another cluster's `add`.

**Tests.** `tests/inputs/test_inventory_listed.py`.

**Cost.** One more column. A table with any such row is checked for overlaps within itself, and not against the inventory, like a table of orders.
