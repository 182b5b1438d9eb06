# Snakemake left undeclared outputs in its own folder

A model tester found it at 81d249f5. An index that a tool wrote beside its output never reached the working folder.

**Cause.** Outputs were made in `.snakemake/storage`, and only declared ones were copied.

**Fix.** A user's file is no storage to Snakemake, and stays in place. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_snakemake.py`, `test_files_and_outputs_in_a_folder_that_rules_read_stay`.
