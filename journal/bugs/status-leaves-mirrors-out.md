# `status` gave 5 MB while the buffers held 15

A model tester showed this on real processes.

**Cause.** The figures read only the booked bytes.

**Fix.** They count mirrors. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/core/buffer/test_mirrors.py::test_status_counts_mirrors`.
