# A refused release stopped counting, and was never made again

Found by a model tester, on real processes.

**How it showed.** 10 MB were staged under a limit of 1 MB, with no alarm, and stayed after releases worked again.

**Cause.** Only a refusal that had given way was parked. A plain one was closed.

**Fix.** Every refusal is parked, and counts. An alarm names it.

**Test.** `test_a_refused_release_still_counts_and_is_made_again` in tests/tape/gateway/test_holds.py.

**Cost, and what else was considered.** A `release_command` that never works now stops reads at `staged_bytes`, until `disk_lifetime_s` has passed.
