# A paused node removes files after `collect` has said that they stay

**Ended** by [holding the successors](late-removal-takes-last-version.md), which replaced the code and the tests that are named here.

Found by a model tester, on real processes, as a gap in [the lapse of a removal](late-removal-after-collect-has-spared.md).

**How it showed.** A node was paused for 12 s just before its order arrived, and the successors were lost meanwhile. The leader looked again and spared 16 outputs. The node woke and removed them all.

**Cause.** The order's 10 s count from when the node reads it, and its connection outlives a pause of up to 15 s.

**Fix.** A node that reads a removal at the end of a long silence counts its time from the start of that silence.

**What is left.** A silence under 3 s is not counted, so an order can go on for that long after its limit. A later tester lost two outputs so, at a slow store. The node cannot tell such a pause from the time between two heartbeats.

**Test.** `tests/storage/test_node_connections.py`, `test_a_removal_that_ends_a_long_silence_lapses`.
