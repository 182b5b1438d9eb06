# Snakemake deleted a user's input

A model tester found it at 81d249f5. Rules read a local folder and a file in it. The file was gone, with exit 0.

**Cause.** The local copy of a folder was a link to the user's folder, and Snakemake removed files through it.

**Fix.** A user's file is no storage to Snakemake, and stays in place. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_snakemake.py`, `test_files_and_outputs_in_a_folder_that_rules_read_stay`.
