# A program that a task started with `srun` overwrote an archived file

A model tester showed this on real processes.

**Cause.** Outside the runner's mounts, an `in_place` input was a link to the writable archive.

**Fix.** The link leads back to the read-only mount. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/worker/test_site_buffer.py::test_a_process_outside_the_task_can_read_its_input_but_not_change_the_archive`.
