# A node that is stopped in good order with a shared input stops its readers for the whole grace

**Open.**

A model tester found it on real processes. A campaign stood for 57 s, since no worker had the file cached.

**Cause.** A node that says it is restarting is waited for, so that a restart costs no read.

**Tried.** Not attempted. Reading the file again at once would break the promise that a restart of every node in turn
recalls nothing. It needs a copy from node to node.

**Test.** `tests/scheduler/test_open_bugs.py`, `test_a_shared_input_is_read_again_at_once_when_its_node_is_stopped`,
is expected to fail.
