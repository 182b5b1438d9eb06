# xarray ignored `decode_cf=False`

A model tester found it at 81d249f5. It gave 280.0 for a stored 2800.

**Cause.** xarray turns off only the decoders that an engine lists, and ours listed none.

**Fix.** It lists them. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_xarray_decodes_only_if_asked`.
