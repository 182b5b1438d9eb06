# A site that needed 35 s for any release got its files one in each call

A model tester showed this on real processes. It came from the fixes in `657ace41`.

**Cause.** A call that took 30 s was taken to hang on one of its files.

**Fix.** A call counts as hung once a later call for one of its files has ended first. [One deleter for each copy](../one-deleter-for-each-copy.md#four-guesses-that-passed-for-facts) has the design.

**Test.** `tests/tape/test_online_files.py::test_a_slow_site_gets_its_files_in_one_call`.
