# Trials that judge blame

**Problem.** With appeals, spared hosts and invitations switched off, 48 of 48 seeded trials passed. Their one rule about holds asked only that a task had failed often enough, on whatever hosts.
Their owners also retry every held task, so a false hold did no harm there. A redesign of blame would have had only the scenes that somebody had written down.

**Decision.** `tests/trials/blame.py` has the rule "no sound task is held while a sound host is connected". It judges each hold as it is decided, by the hosts that have greeted that leader.
It is a trial of its own, so that the remembered seeds of the other trials keep their sites. Campaigns are cut to between 1 and 24 tasks, since a small campaign gives the least evidence.
Bad hosts are never mended. Tasks that fail everywhere must still be held, or the trial does not end. So a leader cannot pass by never holding a task.

| code | seeds | a sound task is held in |
| --- | --- | --- |
| as it is | 0 to 101, 200 to 266, 300 to 550 | 14 of 420 |
| as it is | 0 to 101 | 0 of 102 |
| with no appeals, spared hosts or invitations | 0 to 101 | 18 of 102 |

Eleven of the 14 were traced. One is [a known issue](bugs/retries-all-on-one-host.md). The other ten are new: five with [a host that worked and then broke](bugs/broken-host-is-still-believed.md), and five [after a failover](bugs/new-leader-holds-sound-task.md).

**Limits.** The rule is about holds, and not about speed or a cancelled `map`. On four seeds that catch the planted bug, switching off only spared hosts or only invitations broke no rule.
The trial draws no temporary or final exit codes, no `retries = 0`, no lost workers, and no pool with eight bad hosts.

**Dropped.** Sites with 30 campaigns took up to 15 s a seed, against under 1 s for most others.
