# A second `collect` took the last versions after a share below the destination had died

Found by a model tester, on real processes.

**How it showed.** The first stopped rightly. The second came after the alarm's `mkdir`.

**Cause.** Nothing was recorded about the successors that had been dropped there.

**Fix.** The catalog notes which outputs were dropped by then, and they count as successors no more.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_delivery_that_finds_a_share_gone_puts_the_earlier_ones_in_doubt`.

**Cost, and what else was considered.** After a mere outage of such a share, their predecessors need `--unreplaced`.

**Since then** [one look for the files](../seen-before-removal.md) has taken the place of this fix.
