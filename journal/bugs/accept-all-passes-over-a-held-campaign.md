# `accept --all` passed over a held campaign, and exited with 0

A model tester of the fixes found it, with a script of this name. Its manifests had yet to be read. An owner's `--all` also stopped at another's campaign.

**Cause.** It asked only for the state `held`, and ended at the first refusal.

**Fix.** It tries every unfinished campaign, and names the refusals at the end. [acceptance-after-a-restore](../acceptance-after-a-restore.md) has the design.

**Test.** `tests/cli/test_recovery_acceptance.py`, `test_accepting_all_names_a_campaign_whose_manifests_cannot_be_read`.
