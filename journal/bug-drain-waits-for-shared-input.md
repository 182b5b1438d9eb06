# A drain waits for the last reader of a shared input on that node

**Open.**

A model tester found it on real processes. The node stayed `draining`, with that one file, and no reason was given.

**Cause.** Nothing moves a claimed copy.

**Tried.** Not attempted. It needs a copy from node to node, or a second counted copy of one file.

**Test.** `tests/scheduler/test_open_bugs.py`, `test_a_drain_does_not_wait_for_the_last_reader_of_a_shared_input`, is
expected to fail.
