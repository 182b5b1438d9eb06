# A store that failed now and then stopped all drops

Found by a model tester, on real processes. It came with [the fix for old looks](drop-goes-by-an-old-look.md).

**How it showed.** A far store answered 500 for 2 s in every 20. None of 100 outputs was dropped in 180 s, where all had been in 68 s.

**Cause.** A look that met an outage discarded what it had seen, in case the outage had taken it. No look got through without one.

**Fix.** That was undone. It gained little, since an outage can as well come just after a drop.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_look_that_ends_in_an_outage_has_not_been_in_vain`.
