# `get` named only 20 of the files that failed

A model tester found it at 81d249f5. The tester's script is `get-names-wrong-causes`.

**Cause.** The list had a limit, also in `--json`.

**Fix.** It has none. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_downloads.py`, `test_a_get_names_every_file_that_failed`.
