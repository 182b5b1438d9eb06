# One hung release kept the rest of its batch online for over five minutes

A model tester showed this on real processes.

**Cause.** Each call had 300 s.

**Fix.** Calls end sooner, and are split. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/tape/test_online_files.py::test_a_release_that_hangs_keeps_no_other_file`.
