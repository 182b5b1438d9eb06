# `inventory correct` ignored a rewrite at the same size

A model tester found it at 81d249f5. It exited with 0, and later tasks read the old bytes. A second tester found it as `correct-ignores-calibration-of-same-size`.

**Cause.** A row that equals its entry changed nothing.

**Fix.** Such a listing is refused, and `--rewritten` gives its files a new edition. `get` and caches compare editions. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_downloads.py`, `test_a_correction_with_no_checksum_shows_a_rewrite_at_the_same_size`.
