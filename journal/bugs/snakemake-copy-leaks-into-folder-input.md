# A job that read a user's folder got another job's file from tape

A model tester found it at 71371ca5. The next run also repeated jobs.

**Cause.** Copies lay in the user's folders, and changed those folders' times.

**Fix.** A file's place alone says whose it is: copies lie only in `.snakemake/storage`. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_snakemake.py`, `test_no_glob_folder_or_hard_link_takes_a_copy_for_a_users_file`.
