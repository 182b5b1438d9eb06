# An indexed tar passed for a folder

A model tester found it at 81d249f5. `du` summed its members, and a recursive `get` crashed.

**Cause.** `ls` tried members first, and a bundle and its members wanted one path in the cache.

**Fix.** A bundle is a folder only with a slash after its name. Members have their own part of the cache. [copies-and-absence](../copies-and-absence.md) has the design.

**Test.** `tests/client/test_filesystem_faults.py`, `test_a_bundle_is_a_file_and_with_a_slash_a_folder`.
