# Members of an incremental tar got wrong names

A model tester found it at 81d249f5. Each had a number in front, so campaigns left them out.

**Cause.** `tarfile` takes GNU's times for the start of a name.

**Fix.** A header with GNU's magic has no such start. A hard link with no target now makes the bundle unfit. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_index_bundle.py`, `test_an_incremental_tar_has_its_own_names`.
