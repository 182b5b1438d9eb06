# A host that worked and then broke gets sound tasks held

**Fixed** by [blame from evidence](../blame-from-evidence.md). Found by [the trials of blame](../trials-of-blame.md), in virtual time. It was not tried on real processes.

**How it showed.** In seed 262, two hosts succeeded with a campaign and then failed every attempt. Eight sound tasks were held with no appeal, though a sound host was connected and had the campaign's latest success. `retry` runs them again.

**Cause,** read from the leader's state at the hold. `Breaker.distrusts` believes a host that has once succeeded until it has two losses. On such a host, `Blame._strike_host` counts only a task's first failure as a loss.
So a broken host that gets only retries is never distrusted, and one failure there rules out an appeal.
This is wider than [the case of the host with the latest success](retries-all-on-one-host.md).

**Tests.** Seeds 226, 262 and 324 in `tests/trials/test_blame.py` showed it.
