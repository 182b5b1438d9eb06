# A deflated member could not be fetched to FUSE

A model tester found it at 81d249f5. `get` ended with "Operation not supported".

**Cause.** The member was unpacked from a file opened with `O_TMPFILE`.

**Fix.** It uses `tempfile.TemporaryFile`. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_bundle_is_a_file_and_with_a_slash_a_folder`.
