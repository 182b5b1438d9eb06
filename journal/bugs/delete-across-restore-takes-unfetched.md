# `--fetch --delete` across a restore deleted outputs that it had never fetched

A model tester found it on real processes. It fetched 4, and deleted 8.

**Cause.** `through` was a number of the log, and a restore hands those out again.

**Fix.** `through` counts from the latest restore's floor, and one from another history is refused.

**What was weighed, and wrong guesses.** Always to send `at_most` would refuse a plain `--delete` whenever a delivery ends after its question, and would miss a restore that leaves the count as it was.

**Test.** `tests/cli/test_campaigns_delete.py`.

**Cost.** The command must be given again after a restore.
