# The guide's hand-over shut the cluster down while `collect` was at work

A model tester found it on real processes. 14,169 of 24,000 bad files stayed, and every command had exited with 0.

**Cause.** The command only began the removal.

**Fix.** It waits while files go on leaving. After 30 s with no progress it says how many outputs are left.

**What was weighed, and wrong guesses.** A `wait` in the guide would have mended only the guide. To wait without end would hang scripts at a dead destination.

**Test.** `tests/cli/test_campaigns_delete.py`.

**Cost.** The command takes as long as the removal. `status` has a new field, `uncollected`.
