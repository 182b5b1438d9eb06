# Once a cluster had ever made 4 GiB of outputs, `audit` never read one again

**How it showed.** A model tester found it. With 1 MB of outputs left and one copy rotten, `audit` exited with 0.

**Cause.** The limit was compared with a sum that never falls.

**Fix.** It is compared with what each node holds now, and the note names the nodes that were not read.

**Test.** In `tests/coordinator/test_audit.py`, `outputs_that_are_gone_do_not_count_towards_the_limit_for_reading`. The tester's
script now holds, with its trigger and without.

**Cost.** The limit is now for each node, so a large cluster's audit may read more, on all nodes at once.
