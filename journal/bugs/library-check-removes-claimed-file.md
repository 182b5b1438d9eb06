# `library check` removed a file from under its task

A model tester showed this on real processes.

**Cause.** It staged and released with no regard to the list.

**Fix.** It is refused on a disk that the cluster has used. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/site/test_site_buffer.py::test_library_check_leaves_a_disk_alone_that_is_in_use`.
