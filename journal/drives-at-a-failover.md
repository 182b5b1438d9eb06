# Why the lab's drives stood still at a failover

## The problem

The checker's lab `drives` broke `streams`: the drives must read for 75% of each of the two 5 s after the leader's fault.

## The cause

The scheduler counts its lead over the drives in mounts, so that a request can take a drive soon.

| lead | at 110 s for a change of cartridge | in the lab, at 400 times that speed |
| --- | --- | --- |
| reads on order while requests come: three mounts | 330 s | 0.8 s |
| the choice of a drive's next visit: one mount ahead | 110 s | 0.3 s |

The lab sped up the mounts, and could not speed up the failover. So a failover of 5 s stood for 33 minutes.
The lab's comment counted on the earlier scheduler, which ordered an eighth of the room ahead.

The first guess had named only the short orders. Tape's journal showed the second lead too: the lab's visits lasted about 1 s, and the drives stopped once those had ended.

A control ran in virtual time, with four drives, changes of 35 s, two productions and a stream of requests:

| the leader is away for | failovers after which a drive stood still |
| --- | --- |
| 7 s | 0 of 40 |
| 15 s | 0 of 40 |
| 60 s | 3 of 40, one drive each |
| 2,800 s, which is 7 s at 400 times | 10 of 10, all four drives |

## The options

| option | |
| --- | --- |
| Give both leads a floor of 15 s on the wall clock | Not built. It changes nothing where a mount takes 15 s or more. In a rehearsal at 300 times, it queues 75 minutes of visits that the simulator does not |
| **Let the lab's mounts outlast a failover** | Chosen |

The lab now runs tape at 10 times its speed, and a drive reads 50 kB/s. A change of cartridge takes 11 s, so the leads are still a tenth of a real site's.
One change can fill both spans. So `streams` counts a change as work, from tape's journal, and keeps its 75% and its two spans.
A fault begins once half of the drives read and the others change cartridges. Before, all had to read, with a visit queued.

`tests/core/recall/test_drives_at_failover.py` is stricter: no drive may stand still after any of 20 failovers of 15 s. It fails if either lead is cut to a tenth or less.

## The lab's runs

Each figure is the worse span of one failover, by the new check. The machine's load was 130 to 290 on 32 cores.

| lab | kill | stop | pause | cut | power | |
| --- | --- | --- | --- | --- | --- | --- |
| the old one: 400 times, 200 kB/s | 64% | 7% | 4% | 0% | 0% | ended before its other checks |
| 10 times, 200 kB/s | 89% | 86% | 56% | | | ended: too little CPU for the leader |
| the same | 96% | 96% | | | | timed out before the third fault, since the drives were not all busy |
| the same | 95% | 93% | 84% | 53% | | ended: 3,900 tasks were ready, so the slots set the pace |
| **10 times, 50 kB/s** | 100% | 99% | 94% | 98% | 99% | ran to its end |

The check presumes that tape sets the pace. At 200 kB/s that was not so on this machine, and the scheduler rightly rested the drives. So the drives were slowed after those three runs.

The new check is looser in two ways. A mount that the failover itself caused counts as work. And the lab no longer covers a library with quick mounts.
A library whose mounts take under 5 s, such as a mounted folder, can still pause during a failover.
