# A full disk gave a traceback, and no JSON

A model tester found it on real processes. It was a manifest written with `--json`.

**Cause.** An error of the system was reported only if it named a file, which a write's does not. **Fix.** Each is reported. It cost nothing.

**Test.** `tests/inputs/test_tables.py`, `test_an_error_that_names_no_file_is_json_too`, which fails on e457525. The tester's script now holds, with its trigger and without.
