# `up` of some nodes waited 120 s for one that it had not started, and stopped them again

Found by a model tester, on real processes.

**How it showed.** After `down` and `restore --name c1`, `up` of all but c1 exited with 4.

**Cause.** [An earlier fix](single-serves-a-rolled-back-machine.md) knew only one of the gate's reasons to wait for a node.

**Fix.** `up` returns for any reason that begins with the names of nodes that do not run. That covers a first start and a change of witnesses too.

**Test.** `test_up_does_not_wait_for_a_coordinator_that_it_was_not_to_start` in `tests/site/test_local_majority.py`.

**Cost.** None.
