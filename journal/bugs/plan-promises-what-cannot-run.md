# `plan` promised a deadline to a campaign that could not run

Found by a model tester, on real processes.

**How it showed.** It did so with a held cartridge, a GPU that no worker had, and a drained host. `status` said "unknown" a moment later.

**Cause.** Its picture of the site had only the number of slots in each pool, and no closed cartridge.

**Fix.** The picture has the workers by kind, the closed cartridges and the room that stands idle. For a step, `plan` reads [whom its parent waits for](../whom-a-campaign-waits-for.md). A wait at the group's `--campaigns` had the same mistake.

**Test.** `tests/core/forecast/test_proposal.py`: the tests that begin with `no_end_is_promised` and `a_new`.
