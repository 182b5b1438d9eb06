# Retiring a file turned its guessed place into a known one

A model tester found it. A later listing with the true place was refused as a move.

**Cause.** `retire` dropped the column `order`, which marks a guess.

**Fix.** It keeps that column. A file that an earlier release retired still needs `add --unchanged`. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_file_that_returns_with_its_checksum_keeps_its_edition_and_its_guess`.
