# A job that failed under `timeout` passed for one that ran out

**Found** by a model tester. `timeout 600 gen > fifo & sort fifo` committed if `gen` exited with 255 or was not found. 0.2.0 commits it too.

**Cause.** Every status of `timeout` from 124 up was taken for running out.

**Fix.** Only 124 and the statuses of signals are. With a higher status, the job is excused only if its program is.

**Test.** `test_a_job_under_timeout_is_excused_only_if_it_runs_out` in `tests/worker/test_pipelines.py` failed before the fix. The new sound scripts with `timeout` commit with and without it.

**Rerun.** The tester's script holds, and so does its control.

**Cost.** `timeout 60 nvidia-smi -l &` fails the attempt where that program is missing, as it already did without the `timeout`. A program that itself exits with 124, or with 129 to 192, still passes for running out: an expected failure in the same file shows it.

**On the way.** The statuses alone would not do: with `--preserve-status`, a monitor that exits with 255 on `TERM` has run out, and is sound.
