# A line in the queue's listing that was no job killed `carousel pilots`

**Found** by a model tester. Old releases of Slurm print `CLUSTER: gpu` first.

**Cause.** Every line was unpacked, for HTCondor too.

**Fix.** Such lines are skipped. One that begins with a job's id and cannot be read counts as an outage, since skipping it would submit a pilot too many.

**Test.** `tests/pilots/test_batch_commands.py`.
