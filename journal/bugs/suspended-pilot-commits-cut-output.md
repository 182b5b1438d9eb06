# A pilot that was suspended and resumed committed a cut output

**Found** by a model tester. `python3 table.py | xz` committed 10,000 of 400,000 rows after `STOP` and `CONT` to the whole job.

**Cause.** A stop ends a blocked `write` early, with or without a trace. The worker took suspension for harmless.

**Fix.** A traced thread [finishes the call](../resuming-cut-calls.md). With no trace, or on a machine other than x86-64, the shepherd sees its own `CONT`, and hands the attempt back.

**Test.** `tests/worker/test_resuming.py`, and `test_untraced_a_signal_to_the_whole_job_is_still_seen`.

**Cost.** An untraced task starts again after each suspension, and fails after ten. A `STOP` for an untraced command alone, and not for its shepherd, goes unseen.
