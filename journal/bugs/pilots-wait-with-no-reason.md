# Pilots that Slurm would never start waited with no reason shown

**Found** by a model tester. The partition allowed 12 hours, and the script asks for 24.

**Cause.** The reason was read, and used only to find held jobs.

**Fix.** The log names each new reason other than a job's turn. The pilots stay: Slurm starts them if the limit is raised, and others would wait as they do.

**Test.** `test_the_log_names_once_each_reason_for_which_pilots_wait`.
