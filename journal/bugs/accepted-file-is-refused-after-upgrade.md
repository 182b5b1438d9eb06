# A repeat of a campaign that 0.4.0 had accepted was refused after the upgrade

Found by a model tester, on real processes.

**How it showed.** `submit` exited with 2 for three campaigns that ran on: one with `{input}` for grouped files, one with `**/`, and one with 17 placeholders in `path`.

**Cause.** The new refusals came before a submission was known for a repeat.

**Fix.** Commands for groups are checked only under a new name. The core refuses any other command under a known one.
Likewise the client refuses `**/`, still with its line, only once the cluster has said that the name is new. The limit on `path` spares settings that equal those first accepted under that name.

**Test.** tests/coordinator/test_repeats_after_upgrade.py.

**Cost, and what else was considered.** One more request for a file with `**/`, so `submit` needs the cluster to refuse it. Sparing any `path` under a known name would let a huge one reach the leader's checks.
