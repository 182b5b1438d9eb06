# In a plain folder with no checksums, rot that a node had found was pinned as the truth

A model tester showed this on real processes.

**Cause.** Only the list of online files kept the first sum, and a plain folder has none.

**Fix.** The node tells the leader, which records the sum and gives it to later reads. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/core/buffer/test_rot.py::test_a_file_whose_pin_has_rotted_is_read_with_its_first_sum`.
