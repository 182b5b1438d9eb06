# A numbered input stood for another kind of file in some tasks

**Found** by a model tester, with `step-takes-a-warning-for-the-constants` and `numbered-input-is-not-the-shared-file`. A parent's second file, or a table's larger task, moved the constants to a higher number. Those tasks committed wrong results.

**Cause.** `{input0}` turned the check of a `with_raw` step off, a number that was meant for a shared file satisfied it, and a task table was never checked.

**Fix.** `submit` refuses a number that is a task's own file in some tasks and a further one in others, also for a table.
Only the number of a parent's files is unknown then. A command fits exactly one such number, the least with which all that it names exists, and an attempt with any other fails. So does one whose numbers stop short of the parent's files.

**Kept.** `{input1}` among four grouped files and a shared one is still refused. That is a guess, but its author nearly always means the shared file.

**Limit.** A campaign with an uneven table that an earlier release accepted runs on unchecked.

**Tests.** `tests/protocol/test_arity.py`, and `test_with_raw_no_file_of_the_parent_is_passed_over` in `tests/cli/test_campaigns_grouped.py`.
