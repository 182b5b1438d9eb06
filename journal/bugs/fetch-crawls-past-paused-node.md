# A fetch waited 30 s for a hung storage node at each output

A model tester found it on real processes. A fetch of 2 s had a third of its outputs after 75 s.

**Cause.** A client gets no word of silent nodes, and did not remember its own failures. **Fix.** A node that has not answered comes last for twenty times as long as it took to fail. A fixed rest would be too short for a hang, or too
long for a refused connection. It holds for workers' reads of outputs too, and cost nothing.

**Test.** `tests/client/test_fetching.py`, `test_a_node_that_has_not_answered_is_asked_last`, which fails on e457525. The tester's script now holds, with its trigger and without.
