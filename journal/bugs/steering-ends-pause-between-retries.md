# An `amend` that mended nothing ended the pause between retries

Found by a model tester, on real processes, with the script `record/steering-ends-pause-between-retries.py`.

**How it showed.** `amend --max-running` started a failed task at once. That used its last retry during an outage which the pause would have outlasted.

**Cause.** Any change of settings counted as a cure, and gave the campaign a clean sheet.

**Fix.** `max_running`, `keep_logs`, `intermediate` and `discard_unread` no longer count.

**Test.** `tests/core/tasks/test_retries.py`, `test_only_a_setting_that_may_cure_a_task_ends_its_pause`.

**What failed, and wrong guesses.** `retries` stays among the cures: a task that waits for its verdict with no retry left must be let go when it gets more.

**Cost.** None.
