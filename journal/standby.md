# Four faults that were written down as limits

The manual ended with four limits: one tape service, starved coordinators, a node that is slow only under load, and a worker's hung disk.
Each is now a case of [the one rule](presence.md). The lab runs below were on an otherwise idle VM of eight cores, which the lab saturates.

## A standby tape service

| option | verdict |
| --- | --- |
| Split the drives between two services that both work | The site chooses the drives, and every visit would need an owner. Not built |
| The services elect one among themselves | A second consensus, which would not know what the leader and the nodes see. Not built |
| A new leader takes whichever says hello first | An empty standby would displace a full queue at every other failover. Not built |
| The leader puts one on duty, in the log, and relieves it when it is down | Chosen. To the scheduler a relief is a restart with an empty queue, which it already knew |

Cut off from every coordinator, the one service had stopped commits for 16 s of 22. With a standby:

| the service on duty | no commit, s | no read, s | alarm, s |
| --- | --- | --- | --- |
| killed | 0.4 | 3.7 | 5 |
| paused | 0.4 | 2.8 | 7 |
| cut off from the coordinators | 0.3 | 3.4 | 7 |
| at 2 Mbit/s | 1.6 | 3.4 | 14 |
| cut off from storage, judged by missed probes | 2.3 | 7.9 | 12 |
| the same, owning up after 1.5 s (on separate machines) | 0.2 | 4.8 | 8 |

A probe's patience grows with the others', so that a slow cluster blames nobody, and a service that reached no node took 5 s to say so. But a complaint of
most nodes is held against none of them, so it can come early.

We had thought that a relieved service could only waste a drive. The trials showed otherwise, in 1 of 300 seeds and then 14 of 1,200: a new leader that never hears
the service on duty knows nothing of its reads, which then land after the log has listed the copies that exist. A relief now carries a floor. Nodes refuse
lower copies, which mended the first seed, and end the transfers under way, which the others needed.

## Starved coordinators

With every process confined to two cores for 30 s, the leader changed in both of two runs, and commits stopped for 7 and 12 s. The answers had come: the timers ran out while
the process that should have read them waited for a processor.

| option | verdict |
| --- | --- |
| A longer lease | Every real failover would pay. Not built |
| Stretch the lease by how much slower the process runs | A machine with twice as much work as cores would take over 5 s to fail over. Not built |
| The coordinator raises its own priority | It needs a privilege, and does nothing on a starved machine of its own. The systemd unit has a `CPUWeight`, and no more |
| Leave out the time spent in the run queue, which the kernel counts | Chosen. An observer does not blame others for its own fault. A follower that is not starved still replaces a leader that is |

| 30 s on two cores | leader changed | longest without a commit, s | nodes dropped |
| --- | --- | --- | --- |
| before | 2 of 2 | 12.0 | not seen |
| that clock for the lease and the calls to etcd | 0 of 4 | 3.9 | 2, for some seconds |
| and for heartbeats and probes | 0 of 3 | 3.4 | none |
| and a follower vouches for the leader only by the real clock | 0 of 2 | 1.8 | none |

The third row had sent up to seven nodes through followers, which took their own starvation for hearing the leader well.

It has a price on a busy machine: with three times as much work as cores, a leader that was cut off cost 5.1 s, where about 3 is usual.
And a leader with a twelfth of a core, asked for ten statuses a second, answers them in 6 to 30 s, which the lab's `in_time` still calls a miss.

## Slow only under load

Such a node passes its probes once it has no work, gets work, and fails them again. Probing with real load would need that load. So a peer that is dropped for complaints twice
within 8 s stays out for 2 s more, then 6, 18 and 60, as routers damp a flapping route, and its absences add up. Silence does not count, since it does not depend on load, and
a node that is paused twice should not sit out. With a stuttering disk the alarm came after 10 s in one run, and after 19 s in another, in which the node held two files and cost nothing.

## A worker's disk

A worker probes its scratch folder as it probes a node, and a finding counts as one against most nodes: the worker is at fault, unless most workers say the same, as on a shared
file system. The probe has no fsync, since the work has none, and gets the longest patience, since a busy disk can stall for seconds. A frozen disk raised its alarm after 12 s.

A gateway waits for its record of pins, and we had not thought of that disk. Frozen, it left the gateway beating and reading nothing for the whole fault, with no alarm. It is now probed
too, with an fsync: no read for 3.9 and 2.3 s, and an alarm within 8 s. A disk that only stutters is not found, and gave 81% of the pace.

## A leader's disk

On separate machines a leader whose disk stuttered for 0.9 s at a time kept its lease for 6 s, and a `status` took as long. The trial of its network now times its disk too.

| the disk is slow if | slowest `status`, s |
| --- | --- |
| three writes in a row each take 0.5 s | 2.9, and 6.0 with no handover for 18 s |
| five writes take 1.75 s in all; a loop that waits for its disk is not called busy | 1.8, 4.7, 4.6, 1.7 |

A write that follows one that was given up has only the rest of the stall to wait for, and so looked quick.

## Waiting for the workers

A new leader held its staged tasks for 3 s after the last worker's hello, which cost the pace 10% in a run of three failovers. We built a digest of the workers' names in the log, and dropped it for a count that
had been built at the same time, and needs no record.
