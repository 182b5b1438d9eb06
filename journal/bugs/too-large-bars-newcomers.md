# One campaign's oversized file kept every campaign with several inputs a task queued

A model tester found it on real processes. The buffer was empty, and `why` named nobody.

**Cause.** A newcomer needed a plan in which every file of every campaign fitted a node.

**Fix.** It needs only the proof for the tasks with several inputs.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_file_that_is_too_large_keeps_no_other_campaign_out`. It fails
without the fix. The tester's script now holds, with its trigger and without.

**Cost.** None. If the oversized file belongs to a running task with several inputs, newcomers still wait, beside the
alarm `campaign_too_large`.
