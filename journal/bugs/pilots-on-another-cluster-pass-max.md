# Pilots on another Slurm cluster were taken for dead, and `--max` was passed

**Found** by a model tester. With `-M gpu` and `--max 2`, four were queued after a minute.

**Cause.** Only `sbatch` got the option.

**Fix.** `squeue` and `scancel` get the cluster from the options, `SBATCH_CLUSTERS` or the script. Several clusters are refused, since their jobs' ids can clash.

**Test.** `tests/pilots/test_batch_commands.py`. It has met only a stand-in for two clusters.
