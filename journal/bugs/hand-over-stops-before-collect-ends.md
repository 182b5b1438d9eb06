# The guide's hand-over shut the cluster down while `collect` was at work

A model tester found it on real processes. 14,169 of 24,000 bad files stayed, and every command had exited with 0.

**Cause.** The command only began the removal.

**Fix.** It waits while files go on leaving. After two minutes with no progress it says how many outputs are left, and exits with 6. An order now removes about 1,000 files at most.

**What was weighed, and wrong guesses.** A `wait` in the guide would have mended only the guide. To wait without end would hang scripts at a dead destination. My first version gave up after 30 s, with exit 0, and the tester's script still showed the bug on a loaded machine, where one order had 8,000 files.

**Test.** `tests/cli/test_campaigns_delete.py`.

**Cost.** The command takes as long as the removal. `status` has a new field, `uncollected`.
