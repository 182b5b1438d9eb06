# `get` passed over a retired file that was named

A model tester found it. It exited with 0.

**Cause.** A retired name counted as matched, and gave no entry.

**Fix.** That file fails, and `get` exits with 7. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_downloads.py`, `test_a_get_names_the_retired_files_that_it_leaves_out`.
