# A removal waited for the log, and went out after `collect` had spared its files

**Ended** by [holding the successors](late-removal-takes-last-version.md), which replaced the code and the tests that are named here.

Found by a model tester, on real processes, as a third gap in [the lapse of a removal](late-removal-after-collect-has-spared.md).

**How it showed.** Two of three witnesses were paused for 14 to 60 s, and the successors were lost meanwhile. `collect` said that 16 outputs stay, and all 16 went, in 3 runs of 3.

**Cause.** Every order waits in `Outbox` until earlier records are durable. The leader's time limit ran during that wait, and the node's began only after it. Heartbeats went on, so the node saw no silence.

**Fix.** `Outbox`, which every order passes, takes the wait off the order's limit. The tester's script holds at 14 and 25 s, and with its control. No further tester has tried to break it.

**Not chosen.** To blank the order when the leader gives it up, which would miss a wait of just under the limit.
A deadline on one shared clock would replace this fix and [the node's](paused-node-removes-after-collect-has-spared.md), but a clock that is wrong would then stop or prolong removals.

**Test.** `test_the_wait_for_the_log_counts_towards_a_removal_s_time_limit` in `tests/core/test_outbox.py`.

**Cost.** One check of its type for each message that waits. It has not been measured.
