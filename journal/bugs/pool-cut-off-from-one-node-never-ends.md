# A small pool that missed one storage node never ended its campaign

Found by a model tester, on real processes.

**How it showed.** The campaign stood at 20 of 30 after 120 s. Its tasks with an input on that node were handed back again and again.

**Cause.** The leader gives a node up only if most workers complain, and had no other way to get a file to a worker.

**Fix.** At a task's third such setback, its inputs move to nodes that the worker does not complain of, as hot files do in a drain. They take freed room before new reads do, one task after another.

**Not chosen.**

- To believe most workers of one pool. One machine with a bad route could then take a node from everybody, and have all its files read again.
- To place a campaign's reads by its pool. Files are shared between campaigns, and those that are staged already would still be stuck.

**Test.** `test_a_small_pool_that_misses_one_node_gets_its_inputs_on_the_others` in `tests/core/tasks/test_silence.py`. The script holds, with its trigger and without, and no file is read twice.

**Cost.** A copy between nodes for each such file. A move needs room, so it waits if the other nodes are full of files whose tasks all wait likewise.

**Left.** That wait came in 2 of 150 random scenes. In both, the missed node had over half of the buffer, tasks had several scattered inputs, and alarms named the node and the tasks. The next test is an expected failure.
The missed node had room for two files, so others could be swapped onto it. That was not built: it would put reachable files out of reach, on a node that may be failing, and two tasks could swap for ever.
