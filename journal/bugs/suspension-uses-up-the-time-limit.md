# A suspension used up a task's time limit

Found by a model tester, on real processes.

**How it showed.** A task of 3 s was held, because its pilot had been suspended past `time_limit`.

**Cause.** The deadline was never moved.

**Fix.** When the [sentry](frozen-pilot-commits-cut-output.md) has woken, the time since the shepherd's look was due is added.

**Test.** `test_a_suspension_does_not_use_up_the_time_limit`.

**Cost, and what else was considered.** Up to a second of each suspension still counts. Adding the whole wait would let a hung task run for ever under many short pauses.
