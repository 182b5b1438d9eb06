# After a failover, bad hosts get a sound task held

**Fixed** by [blame from evidence](../blame-from-evidence.md). Found by [the trials of blame](../trials-of-blame.md), in virtual time. It was not tried on real processes.

**How it showed.** In seed 317, a task had failed only on bad hosts when the leader changed. It failed once more, and was held with no appeal, though a sound host was connected. `retry` runs it again.

**Cause,** read from the leader's state at the hold. A new leader takes over a task's uncharged failures, but not the campaign's successes or its hosts' losses.
So no host is known to work, and the hosts of the inherited failures are not distrusted. Neither condition for an appeal in `Blame._charge` is then met.
In seed 257 the campaign had many successes on the sound host. The new leader treated it as a campaign with none, in which one slow failure rules out an appeal.

**Tests.** Seed 257 in `tests/trials/test_blame.py` showed it. Seeds 317 and 366 showed the bug only with the order of reads of 0.5.0.
