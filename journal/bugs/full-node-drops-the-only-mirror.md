# New reads pushed out the only copy within reach of a file that 70 tasks claimed

A model tester showed this on real processes.

**Cause.** A mirror's room always counted as free, and its node dropped it unasked.

**Fix.** A mirror that must stay is booked, and its node is told. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/core/buffer/test_mirrors.py::test_no_read_takes_the_room_of_a_mirror_that_stands_in`.
