# After a drain, a campaign that only just fitted stayed queued on an empty buffer

Found by a model tester, on real processes.

**How it showed.** One node of five was drained. A campaign with a large shared file was accepted, and stayed queued until somebody submitted another.

**Cause.** A proof must also hold for the split that would come if the drained node returned, unless a split is recorded: that one then stays. The first plan left the campaign out, and recorded the split. So the next plan would have let it in, but nothing asked for one.

**Fix.** A plan that leaves a campaign out is made again if recording its split has changed what must be proven.

**Test.** `test_a_campaign_that_fits_only_without_a_drained_node_starts_by_itself`, in `tests/core/plan/test_splits.py`.

**Cost, and what else was considered.** One more plan. The tester guessed that `choose` and `propose` should use the same splits. They rightly differ.
