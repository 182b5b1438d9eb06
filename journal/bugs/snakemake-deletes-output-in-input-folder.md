# Snakemake deleted an output in a folder that a rule read

A model tester found it at 81d249f5. The declared output was gone once it was made.

**Cause.** The local copy of a folder was a link to the user's folder, and Snakemake removed files through it.

**Fix.** A user's file is no storage to Snakemake, and stays in place. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_snakemake.py`, `test_files_and_outputs_in_a_folder_that_rules_read_stay`.
