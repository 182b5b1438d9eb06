# 19 of 40 tasks committed on a private copy that had rotted

A model tester showed this on real processes.

**Cause.** A sum was trusted for 30 s, and for files read in place for 100 times its duration.

**Fix.** Each task's file is summed. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/worker/test_private_copies.py::test_rot_is_found_before_the_next_task`.
