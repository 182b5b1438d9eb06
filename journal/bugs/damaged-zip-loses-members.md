# A damaged zip was indexed with one of three members

A model tester found it at 81d249f5. `index` exited with 0.

**Cause.** One entry's length swallowed the others, and `zipfile` does not count.

**Fix.** The entries are compared with the zip's own count. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_index_bundle.py`, `test_no_damaged_bit_of_a_zips_directory_loses_a_member_in_silence`.
