# A resumed workflow saw none of its checkpoint's files

A model tester found it at 81d249f5. The total was empty, with exit 0.

**Cause.** `glob_wildcards` listed the checkpoint's local copy, which had been removed.

**Fix.** A user's file is no storage to Snakemake, and stays in place. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_snakemake.py`, `test_a_resumed_workflow_sees_its_checkpoints_files`.
