# Snakemake kept the outputs of a file's old content

The manual had it as a caveat. After `inventory correct`, a workflow said that nothing was to be done, unless it was given `--forcerun`.

**Cause.** The inventory has no times, so every file on tape counts as older than any output.

**Fix.** Snakemake notes each job's list of inputs, and runs the job again if that changes. The plug-in adds the version of each corrected file to that list.
A run keeps the first version that it sees, so no output is noted with a later one than its job has read.

**Not built.** The time of the correction as the file's time would need no hook. But a job that has read the old content can end after the correction, and its output would then pass for new. It would also compare two machines' clocks.

**Cost.** A seventh method of Snakemake is wrapped. After the upgrade, the jobs that read a member of a bundle, or a file that was ever corrected, run once more.

**Limit.** It does nothing under `--rerun-triggers mtime`, or without `.snakemake/metadata`.

**Test.** `tests/client/test_snakemake.py`, `test_only_the_readers_of_a_corrected_file_run_again`.
