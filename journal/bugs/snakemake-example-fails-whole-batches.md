# The Snakemake example failed a whole batch for one file's name

Found by a model tester, on real processes.

**How it showed.** With `x{y}.gz` among them, 9 of 11 sound tasks were held.

**Cause.** Snakemake took the braces for a wildcard, and refused the workflow.

**Fix.** It sees only links with plain names.

**Test.** `tests/examples/test_snakemake.py`, which needs Snakemake.
