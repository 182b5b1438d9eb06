# A removal went on after `collect` had said that the outputs stay

**Ended** by [holding the successors](late-removal-takes-last-version.md), which replaced the code and the tests that are named here.

Found by a model tester, on real processes, in [the fix for an old look](collect-removes-long-after-its-look.md).

**How it showed.** The first request of a removal hung, and the successors were lost meanwhile. The leader looked again and spared all 6 outputs. The old order then removed them.

**Cause.** The leader gave an order up after 10 s. Its node did so only after a stall of two minutes, which was the first fix.

**Fix.** The order carries the leader's time limit, and the node begins no removal after it.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_removal_lapses_when_the_leader_stops_waiting_for_it`; `tests/storage/export/test_folder_doubts.py`, `test_a_removal_lapses_at_its_time_limit`.

**Cost.** One more field in an order.

**What is left.** A request that has been sent cannot be taken back, so the one file whose removal hangs may still go.
