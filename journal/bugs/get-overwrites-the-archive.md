# `get` wrote into the archive

A model tester found it. The archive `raw` had a subfolder `raw`, and `get --to .` ran beside it.

**Cause.** Only the folder of `--to` was checked.

**Fix.** Each file's real path is checked before the request, and so is each copy of Snakemake's. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_no_file_lands_in_the_archive_or_on_the_clusters_own`.
