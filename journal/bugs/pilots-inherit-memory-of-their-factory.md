# Pilots took the memory of the job that submitted them

**Found** by a model tester. A pilot of 6 GiB believed that it had 600 MiB, and ran no task.

**Cause.** `sbatch` passes `SLURM_MEM_PER_NODE` on, and a job with `--mem-per-cpu` does not set it anew.

**Fix.** The factory withholds those variables. An `sbatch` by hand from within a job still passes them on.

**Test.** `tests/pilots/test_batch_commands.py`.
