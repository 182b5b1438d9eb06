# A forked process hung at its first file

A model tester found it at 81d249f5. It made no request, and gave no message.

**Cause.** `Download` built its list with Polars, whose threads a fork lacks.

**Fix.** It builds the list with Arrow. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_the_processes_of_a_pool_share_one_cache`.
