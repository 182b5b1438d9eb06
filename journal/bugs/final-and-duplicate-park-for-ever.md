# A task whose attempt exited with a final code, and its duplicate with another, stayed open for ever

A model tester found it on real processes. Its input stayed staged, and `retry` and `abandon` found nothing to change.

**Cause.** The two failures were charged in different rounds. The first was passed over while the second was in doubt,
and was forgotten by then.

**Fix.** A task is given up as soon as a final failure is charged. One that is left with no doubt and is not given up
runs again.

**Test.** `tests/core/test_scheduler_isolation.py`, `test_a_final_exit_code_holds_a_task_whose_duplicate_has_failed_otherwise`.
It fails without the fix. The tester's script now holds, with its trigger and without.

**Cost.** None.
