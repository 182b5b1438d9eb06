# A delete took last copies that a step let go of while it ran

Found by two model testers, on real processes, and by reading.

**How it showed.** The delivered files had been purged, and a script repeated `outputs --delete` while a step ran. In the third and the seventh of 25 rounds it took all 8 outputs.

**Cause.** It looked only for outputs that it could take as it began, and took all that it could as it ended. Those whose nodes came back meanwhile slipped through too.

**Fix.** It looks for every delivered output that the nodes may have.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_delete_looks_for_outputs_that_a_step_may_read_before_it_is_carried_out` and `test_a_delete_looks_for_outputs_whose_nodes_may_return_before_it_is_carried_out`.

**Cost.** A missing file refuses a delete even if its output would have stayed.
