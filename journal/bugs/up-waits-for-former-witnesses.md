# `up c1` waited two minutes for former witnesses that did not run, and then stopped c1

Found by a model tester, on real processes.

**Cause.** `up` returns early if the coordinators wait only for stopped nodes. It found their names only at the start of a wait's text, and a wait for so many witnesses has them in brackets.

**Fix.** `rules.awaited_nodes` reads those too.

**Test.** `test_a_wait_for_witnesses_names_the_silent_ones` in `tests/consensus/test_rules.py`. The tester's script holds, with its trigger and without.

**Cost.** None.
