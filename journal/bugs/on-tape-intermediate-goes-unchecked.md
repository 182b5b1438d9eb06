# An intermediate campaign's copies went for a file on tape that nobody could check

Found by a model tester, on real processes.

**How it showed.** With `drop` they were kept.

**Cause.** Nodes were told only of `drop`.

**Fix.** They are told of either, and `amend --intermediate` has earlier deliveries checked again.

**Test.** `tests/core/outputs/test_lookout.py`, `test_nodes_are_told_that_an_intermediate_campaign_drops_its_copies_too`.
