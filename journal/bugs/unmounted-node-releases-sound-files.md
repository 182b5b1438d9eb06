# One node lacked the site's mount, and sound, claimed files were released

A model tester showed this on real processes.

**Cause.** Any failure of a read made the file bad.

**Fix.** Only wrong bytes do, and the node owns up to an empty root. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/tape/test_online_files.py::test_only_wrong_bytes_release_a_claimed_file`.
