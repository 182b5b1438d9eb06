# An open campaign never took in files that had once not fitted

**Found** by a model tester, on real processes. After the limit was lifted, `close` still refused with the old
numbers.

**Cause.** A refusal stood until the inventory changed.

**Fix.** It is reviewed again when the limit or a node changes, and in `close`. As a sibling, a `close` that
is refused no longer takes some files in first.

**Test.** `tests/cli/test_steering_redo_review.py`, `test_an_open_campaign_takes_refused_files_in_once_they_fit`. It
fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
