# A retired file that returned with its checksum outdated its outputs

A model tester found it. `wait` exited with 7.

**Cause.** Every file that returned got a new edition.

**Fix.** With an equal checksum it has the edition that it had, unless it is known to differ. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_file_that_returns_with_its_checksum_keeps_its_edition_and_its_guess`.
