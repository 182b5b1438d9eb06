# Judging a peer by its work

## The problem

Health meant "the leader hears its heartbeat", under eleven names for a storage node and six for a worker. Clean
kills cost a second or two. But on twelve machines, a node that workers could not reach stopped commits for 55 s
while `status` said "4 of 4 nodes up", a leader cut off from the workers stopped them for good, and a leader lost
along with a storage node read nothing for 62 s.

We first taught the lab to draw such faults and time them, and ran the last release in it: 12 storage nodes, 48
slots, a 24 MB cap, five overlapping campaigns, faults of 25 s, one machine, one run each.

| fault | no commit, s: before | after | pace from 15 s: before | after | alarm, s: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| a node cut off from the workers | 4.6 | 0.2 | 10% | 100% | none | 10 |
| a node killed, the leader paused | 13.8 | 2.7 | 0% | 100% | 8 | 11 |
| a node's disk frozen | 0.3 | 0.2 | 68% | 99% | none | 11 |
| a node at 2 Mbit/s | 0.1 | 0.2 | 102% | 99% | none | 13 |
| the leader cut off from the workers | 25.2 | 1.4 | 0% | 105% | none | 2 |
| the leader cut off from tape and clients | 21.0 | 0.4 | 0% | 105% | none | 1 |

The last two "after" rows come from a run with faster tape and a 36 MB cap. The one alarm "before" was about a
waiting barrier. The figures on separate machines are in [docs/reference/performance.md](../docs/reference/performance.md#faults).

## A leader that some cannot reach

| option | verdict |
| --- | --- |
| The leader hands over when callers go missing | It cannot tell a cut from a pool that has ended, and no choice of leader serves two groups that each reach a different one. Not built |
| Extend the workers' relay to every kind of node | It batches, and so needs a message type and a numbering for each kind, and does nothing for clients. Not built |
| A follower passes each request or link on, one for one | Chosen. A detour is only another base URL, so the link, its order and its hellos are untouched |

A follower offers this only while its own link hears the leader. So a leader that merely stalls is not met by a
thousand detours when it wakes, and a probe of a follower costs the leader nothing. Clients first took the detour
after 1 s, which is exactly TCP's second try at a connection: under 5% loss that raised an alarm within 3 s. They
now wait 1.5 s.

We had guessed that a *slow* leader needed nothing, since its traffic is small. At 2 Mbit/s, under the checker's
ten statuses a second, it gave 16% of the usual pace and a `status` of 17 s. It lost its term once, and won the next.
It now times 64 kB echoes to its followers when a write is late, and hands over if a follower finds the rest quick:
102% and 103%, with `status` in 2.4 and 3.6 s. A busy loop looks like a slow network from inside, so a leader
whose loop takes over 10 ms a turn does not judge itself.

## What callers report

| option | verdict |
| --- | --- |
| Every caller sends latencies for every node, and the leader compares | 1,000 workers times 100 nodes, all the time, into the busiest process. And a late call may only be a large one. Not built |
| Every caller probes every node | The same product, on the nodes. Not built, but for the one tape service |
| A late call starts probes, and only a change of verdict is sent | Chosen. It costs nothing while all is well, and needs two lines in a transport |

With long tasks few workers call a node at any time, so no majority would form. One complaint therefore marks the
node as doubted in the directory, and all look. A crowd of probes could itself keep a node slow, so only 16 a second
get the large answer.

A probe is judged against those of other nodes. At first only finished ones counted, and in a cluster that was slow
all over, the first node to be looked at was faulted for 2 s. Probes under way now count too.

On separate machines a node cut off from tape raised no alarm: it held nothing, and no read was sent to it. Hence the
tape service's patrol, which was added after that run.

Eleven seconds until a node is down is the least that keeps a fault of under 10 s free of second reads. A first
hello is awaited for as long as a mount takes, since that is what acting too soon would cost.

## Hot files

Eleven seconds is also over twice the time that commits may stop, if every task reads one file on that node. But
workers cache such files. With every campaign reading one, and its node struck:

| longest without a commit, s | killed | cut off from the workers | paused for 7 s |
| --- | --- | --- | --- |
| its readers wait | 10.5 | 10.5 | 5.6 |
| they are given out, and a worker without the file hands them back | 0.4 | 0.2 | 0.1 |

For the first row, drop the test of claims in `Buffer.away`; the load had `SHAPES = ["shared"]`. The second made the
separate account of what stranded readers pin needless, and it went. A second staged copy of each hot file would also
serve a file too large to cache, but needs copies between nodes and room in every proof. It was not built.

## New claims without the absent node

**Replaced** by [a recorded write-off](written-off-deletes.md), which needs no clock.

A delete may be on its way to a node that does not answer, and a new campaign may claim that file. The last release
waited for the write-off, and [had turned down](absent-nodes.md#new-claims) letting deletes lapse, as resting on clocks.

| option | verdict |
| --- | --- |
| Write the node off after a few seconds | The delete still takes effect under the new claim, and is only excused. Not built |
| Read the doubtful files again first, and then answer | Minutes on real tape, and a new leader does not know which they are. Not built |
| The delete lapses on the node | Chosen. It is the only one in which the claimed file stays |

So we took the clocks after all, and the promises now say so. What matters is their rate, within a factor of two.
A frozen disk was the hard case: the unlink would block, and complete minutes later, after any check. The node now
touches the file first, so that it hangs there, and checks between that and the unlink. At first a delete lapsed only after a gap in the leader's
heartbeats, which a link with a long queue never has. Each now carries the leader's clock, and the node compares its delay with
the least on that connection. What is left is a stop between the check and the unlink, and a disk and a link that fall behind
together. With lapsing taken out, they find an early delete.

## What the trials found

Two of the first 20,000 seeds ended in a stall, with the same words. In the one that we traced, a campaign whose breaker had tripped lost its hot file with a node.
It had no task ready to be probed with, and was refused reads because it was stalled. It now reads until it has one.

Some other failures were faults in our new rules of timing, not in the core: an absence was dated from the directory
that told of it, up to a step late, and an alarm was timed just after another fault had ended.

## Measuring pace

Commits a second depend on whether the campaigns of the moment have tasks of 0.2 s or 6 s, so the checker counts winning
commands that are running. Our first load was bound by tape, and showed 50 to 70% for nodes that held no file at all. On
separate machines the workers' own cores were the limit, and calm stretches of 8 s ranged from 65% to 115% of their median.
Three faults came out under 85% there, all inside that range, so that run neither shows those misses to be real nor rules
them out. Likewise a sound cluster rests its drives for 10 s and more when its slots are behind, so a gap in reads counts
only while the healthy nodes are under a quarter full.

Later, on workers with cores to spare, we split each window into its parts. The slots that were not running a winner had two causes, and no fault was either.

- **Each task costs its slot about 80 ms beside its command**: 45.4 of 48 were busy at 31 tasks a second, and 42.1 at 70. Saturated workers take 200 ms, so a stretch of
  0.2 s tasks looked like a fault. In one run that gave 74%, the calm just before had 32.1 busy and the fault 30.4, at the same 79 tasks a second. The measure still has this in it.
- **A cancelled campaign's runs never win.** Thirty-three tasks of 6 s filled every healthy slot and were then cancelled, which read as 6 s with no work. A run now counts until its owner stops it.

The first three misses' own records were not examined again. Like faults now give 91 to 107%; the disk stalls there, where it had been held to 10 IOPS.

Clocks were a trap too. Those of the VMs drifted 0.15 s apart in 40 minutes, past the checker's 0.1 s, and it called 3,665 deletes early in two runs, none by more than 0.13 s. One also had three commits "after" a withdrawal, which we put down to the same cause. The clocks are now set before each run.
In a third run one storage machine was lost before its record was fetched. Ten claimed copies then seemed to be deleted as their nodes came back, and their readers ran on: they were spares, as far as we can tell, of copies on the unwatched node.

## What still fails

Four faults that were listed here have [their own entry](standby.md), and so has [a node that is slow but passes its probes](slow-nodes.md). These remain.

- **A node and the leader lost together for 7 s, where a mount takes under 11 s.** The new leader does not know what the node holds, so it must either stop reading or read some of that again. It waits for a mount, at least 1.5 s, and then reads: 1 and
  42 files in two runs. The tape service could remember its deliveries, but knows no deletes, so most of what it named would be long gone. Logging each placement, or telling tape of each delete, would tax every
  read of a busy leader, for a case that real tape does not have. None was built.
- **Starved machines answer slowly**, though they keep their leader.

## Alarms on separate machines

These come from the first run on separate machines. The node that was cut off from
tape held nothing and was sent nothing, so nobody noticed. The patrol of idle nodes was added for that, and alarms
were made to rise 3 s sooner.

| Fault | Alarm, s |
| --- | --- |
| *target* | *15* |
| a storage node killed; paused; its disk frozen | 11 |
| at 10 IOPS; at 2 Mbit/s | 11 |
| cut off from the workers: both ways; out; in | 11 |
| from tape; from the coordinators | **none**; 10 |
| the leader cut off from the workers, also one way; from tape and clients; from the storage nodes | 4 |
| the leader at 2 Mbit/s; its disk frozen | 5 |
| the leader and a storage node killed; paused; a node dead through two failovers | 11 |
| a worker killed; paused; at 2 Mbit/s; cut off from storage; from the coordinators | 14 |
| 5% of all packets lost | none, and no new leader |
