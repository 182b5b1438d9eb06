# A storage node that ran twice swapped its link with its twin, and the buffer passed its cap

**Later.** To let the newer in whenever the older had no link [passed the cap too](twin-fills-a-second-share.md). It now waits for `node destroyed`, and the test that wanted it in sooner is gone.

**Found** by model testers, on real processes, as a lead: a second bundle of a node, started on another port, as after a move. The two took the link from each other ten times a second, with no alarm. 0.2.0 has it too.
With a campaign under way, the disks came to hold 640 kB under a cap of 600 kB, and 76 of 586 outputs were degraded. None was lost, and the audit was clean once the twin had stopped:
an output's other copy is always under another name.

**Cause.** The leader took every hello with another incarnation for a restart. Each twin was given the node's whole share.

**Fix.** A process that has ended never comes back. So when the incarnation that was displaced says hello again, both are running. The older keeps the link, the newer is refused for as long as it does,
and `node_runs_twice` names both addresses. A restart is never delayed.

**Not done.** Refusing any newcomer while the link is alive is simpler. But an empty twin that got in first after a failover would then keep the real node out for good.

**Test.** Two in `tests/core/peers/test_roster.py`, which failed without the fix.

**Rerun.** The same scene peaked at 600 kB, with no degraded output at any look, and the alarm stood until the twin was stopped.

**Cost.** The twin still has the link for a moment at its start, and whenever the older has none. What is read for it then stays on its disk, outside the count, as on any disk that a node has left behind.
It redials and logs some 20 times a second.

A model tester measured two more costs. If the older falls silent, the newer is refused until the link's lease ends: commits resumed after 18 s, not 3. Letting it in at the first silence would give an empty twin the name at each short pause.
Letting it in once the older is down would gain 4 s at most, and give away the share of a node that may only be paused. Neither was built, and the last test in `tests/core/peers/test_roster.py` is expected to fail.
And a twin that was left running [became the older](twin-keeps-restarted-node-out.md) at the real node's next restart. Honest restarts took as long as before.
