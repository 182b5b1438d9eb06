# `up` on a full disk left a node running that `down` could not find

Found by a model tester, on real processes.

**How it showed.** With room again, `up` found its port in use, and `down` said that nothing was running.

**Cause.** The pid file is written after the node has started, and nothing stopped the node if that failed.

**Fix.** It is killed then.

**Test.** `test_a_node_whose_number_cannot_be_recorded_does_not_run_on` in `tests/site/test_local.py`.

**Cost.** None.
