# A repeat of a campaign that 0.4.0 had accepted was refused after the upgrade

Found by a model tester, on real processes.

**How it showed.** `submit` exited with 2 for three campaigns that ran on: one with `{input}` for grouped files, one with `**/`, and one with 17 placeholders in `path`.

**Cause.** The new refusals came before a submission was known for a repeat.

**Fix.** Commands for groups are checked only under a new name. The core refuses any other command under a known one. **The other two are open**, and the changelog has them as breaks.

**Test.** tests/coordinator/test_repeats_after_upgrade.py.

**Cost, and what else was considered.** No fix of those two was tried. `**/` is refused as the file is read, with its line and with no cluster at hand. The limit on `path` guards the leader before it looks at any name.
