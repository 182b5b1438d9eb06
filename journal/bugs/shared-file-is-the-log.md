# With `keep_logs` on `STEP.shared`, tasks got the log of `cp` for their shared file

**Found** by a model tester, on real processes. They committed, and `wait` exited 0.

**Cause.** A kept log is the first file of an output, and the feeder took the first.

**Fix.** It takes the file named `copy`, at its own offset. See
[bug-empty-supplier-kills-every-leader.md](empty-supplier-kills-every-leader.md).

**Test.** `tests/core/steps/test_shared_files.py`, `test_a_kept_log_is_not_taken_for_the_shared_file`. It fails on
e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.

**On the way.** Outputs that were made from a log stay as they are: nothing records which bytes a task got.
