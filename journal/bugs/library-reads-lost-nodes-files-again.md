# The simulated library read a lost node's files from tape, though they were online

A model tester showed this on real processes.

**Cause.** Every read went to a drive first.

**Fix.** A listed file that is online is handed over at once. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/site/test_site_buffer.py::test_the_library_needs_no_drive_for_a_file_that_is_online`.
