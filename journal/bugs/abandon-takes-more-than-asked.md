# `abandon` gave up tasks that were held while it asked

A model tester found it on real processes. It asked about one task, and abandoned four.

**Cause.** The command after the question named no tasks, so they were selected anew. `defer` did the same.

**Fix.** The command carries the dry run's count as `at_most`, and is refused if it would take more.

**Test.** `tests/coordinator/test_calls.py`, `test_abandon_takes_no_more_than_its_question_counted`. It fails on
e457525. The tester's script now holds, with its trigger and without.

**Cost.** Where tasks are being held quickly, the owner must ask again, name them, or pass `--yes`.
