# A step's tasks read an empty log in place of their calibration

**Found** by a model tester, on real processes. A second tester found it.

**Cause.** That of [bug-shared-file-is-the-log.md](shared-file-is-the-log.md).

**Fix.** The same.

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_kept_log_is_not_taken_for_the_shared_file`. It fails on
e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** No more than there.
