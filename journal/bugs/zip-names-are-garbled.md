# Names in a zip of Info-ZIP were garbled

A model tester found it at 81d249f5. `Zürich.nc` was indexed under another name, with exit 0.

**Cause.** `zipfile` reads a name with no flag as code page 437.

**Fix.** It is read as UTF-8, or else left out and counted. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_index_bundle.py`, `test_a_name_with_no_flag_in_a_zip_is_utf8_or_is_marked_as_unfit`.
