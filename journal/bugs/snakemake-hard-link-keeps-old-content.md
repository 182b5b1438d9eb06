# A hard link made a copy from tape pass for the user's file

A model tester found it at 71371ca5. After a rule's `ln {input} {output}`, a correction and `--forceall` gave the old bytes.

**Cause.** A copy lay among the user's files, and was known by its time of change. Snakemake touches an output, which here was the same inode.

**Fix.** A file's place alone says whose it is: copies lie only in `.snakemake/storage`. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_snakemake.py`, `test_no_glob_folder_or_hard_link_takes_a_copy_for_a_users_file`.
