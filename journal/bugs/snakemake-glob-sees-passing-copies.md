# A Snakefile's glob saw copies from tape

A model tester found it at 71371ca5. A `run:` job summed 1003 in place of 3, and the run exited with 0.

**Cause.** Such a job reads the Snakefile again, while copies lay among the user's files.

**Fix.** A file's place alone says whose it is: copies lie only in `.snakemake/storage`. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_snakemake.py`, `test_no_glob_folder_or_hard_link_takes_a_copy_for_a_users_file`.
