# `redo --replace-superseded` replaced nothing for tasks whose forerunners an earlier redo had dissolved

**Found** by a model tester, on real processes. The old files kept the new ones out. It came with the fix of
[replace-flag-sticks-to-steps](replace-flag-sticks-to-steps.md).

**Cause.** An output replaced only if all that it supersedes had the flag, and the forerunners did not.

**Fix.** It is decided for each earlier task, so files that were kept on purpose stay.

**Test.** `tests/core/outputs/test_replacing_in_steps.py`,
`test_it_takes_the_files_that_it_supersedes_and_not_those_kept_before`. It fails without the fix.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.
