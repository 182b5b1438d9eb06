# A poll that failed for 4 s left files online for good, outside the cap

A model tester showed this on real processes.

**Cause.** `failed` was taken to mean that no recall was under way.

**Fix.** The entry stays while its poll fails. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/tape/test_online_files.py::test_a_file_whose_poll_fails_stays_listed_until_it_has_come_and_gone`.
