# Slow, and just quick enough for the probes

## The problem

A probe is 144 kB in 0.75 s. At 2 Mbit/s it passes about half the time, and at 100 Mbit/s always, though a 2 GB file then holds a drive for three minutes.
On separate machines such a node gave 72% of the pace, a disk that stalled for 0.9 s at a time was named after 19 s, and a leader at 2 Mbit/s stayed, with
a `status` of 6.7 s. A follower that callers could not reach raised no alarm at all.

## Storage nodes

| option | verdict |
| --- | --- |
| Each caller compares its transfers' rates between nodes | Not built. A node with a hot file is slow for every caller because it is busy, and giving it up would move the file and the verdict to the next node. A read from tape also goes at the tape's pace |
| Larger probes for all | Not built. Every large transfer is late, so 1,000 workers would send them all day |
| The node measures its real transfers, and one that is late without being busy races two others | Chosen. A busy site runs no lap, and the verdict is one more complaint, so the leader is unchanged |

The node counts by the kernel's acknowledged and received bytes. The transfer loops count 8 MB at a time, so 128 downloads that begin together on a 1 Gbit/s link
would show nothing for 9 s. Laps are left out, or racing would make a node busy. Laps follow one another, so they catch a disk whose stalls a single write slips between.

Over 20 MB/s a node is never found slow by a race, however much quicker the others are. That is the price of condemning no node for its load, or for older hardware.
100 Mbit/s is tested only with simulated laps: the lab's load is too small for such a link to make a call late.

## The leader

| version | leaders at 2 Mbit/s that handed over | slowest `status`, s |
| --- | --- | --- |
| 64 kB echoes, after a late write | 0 of 2; each lost its term after 13 to 18 s | 10.1 |
| 256 kB, also every 3 s while it writes; a rival needs three echoes in 0.15 s each | 2 of 3 | 20.6 |
| a rival gets half the leader's times, and the first to answer is taken | 3 of 4 | 3.3 |
| the first round counts if any one echo is slow | 4 of 4, after 5 to 11 s | 3.0 |

We did not log why the second version missed one, and suspect its rival's 0.15 s on a loaded machine. The third's miss was plain: the limiter lets a second's worth through
at once, which was just one of the two echoes, every 3 s.

## Followers

Each node already kept a connection warm to each follower, so it now reports those that miss twice. It looks every 3 s, but a relayed worker every 15, since those are the many. A client has no link and may live for one
request. So it tries the followers while it waits for `status`, and adds the alarm itself. That makes a `status` take 2 s while the cut lasts. The checker used to excuse a follower with no alarm, and no longer does.

## In the lab

All of this ran on one 32-core machine with a load average of 30 to 120 from other work, so the pace says little.

| fault | alarm, s: before | after | pace: before | after |
| --- | --- | --- | --- | --- |
| a storage node at 2 Mbit/s | 8, 9, none | 8, 8, 9, 10, 11, 12, 14 | 104 to 110% | 55, 74, 84, 97, 98, 112, 142% |
| its disk stalling | 7, 10 | 7, 8, 8, 10, 10 | 90, 100% | 59, 94, 95, 106, 109% |
| the leader at 2 Mbit/s | 16, 19 | 11, 12, 13, 17 | 82, 104% | 99 to 113% |
| a follower cut off from tape, workers, storage or clients | none | 3 to 9 | 86% | 74 to 115% |

The four storage faults under 85% had 16, 27, 31 and 22 commands running, and the calm just before each had 15, 26, 37 and 23. The 19 s for a stalling disk did not recur here, with or without races.
No node was found slow by a race in five faults of 5% packet loss, and the leader stayed. In a sixth, before such findings were logged, one was away for 2 s, which is too short for a race's verdict.

Confining every process to two cores that others used too was far harsher than before. With these changes and with them switched off, three faults each side by side, commits stopped for 6 to 12 s against 6 to 9,
and `status` took 15 to 31 s against 19 to 21. Either way the leader stayed, and some nodes were briefly not heard. No race found against a node. In one earlier such fault, two files were read again.
Starved followers are named as out of reach.

## The pace that stayed low

`partial 371` had a pace of 42% that outlasted its fault, which looked like a node that was never taken back. It is the load, on too few cores. The seed was played again on six cores, with a `status` every 2 s:

| in 8 s | tasks' mean length, s | commands started a second | useful slots of 48 |
| --- | --- | --- | --- |
| no fault | 0.80 | 23 | 45 |
| the leader cut off from tape | 0.78 | 24 | 44 |
| the end of the leader's slow link | 0.21 | 52 | 13 |
| no fault | 0.27 | 50 | 11 |
| no fault | 0.29 | 63 | 18 |
| a storage node and the leader killed | 0.82 | 40 | 44 |

Each command starts a Python, for some 45 ms of CPU. With the cluster beside them the cores were under 5% idle at 50 to 60 a second. When only campaigns of 0.2 s are left, that makes 12 slots, whatever the cluster does.
Over the whole run, useful slots and the tasks' length correlate by 0.86. This time the paces were 78% to 136%, and the miss fell on another fault. The check was not changed, and the part needs more cores.

That run also had a `status` of 8.4 s. It was asked just as the leader's link slowed, and the leader handed over 5.9 s later. A status is about 1 kB a campaign, and the checker asks for ten a second, which alone fills such a link.
Large JSON answers are now compressed: 115 kB to 10 kB, in 0.4 ms. In the next run that `status` took just over 5 s, which is still a miss. So were paces of 79% and 77%, and a `submit` of 14.1 s beside a slow worker, whose cause was not sought.

## A node that has stopped in good order

Three more stops of 40 s gave 0.5 s without a commit at most, and 85 to 100% of the pace. One case still stands still until the node is back or its grace is over: every campaign's remaining tasks
share files with tasks whose hot file is on that node and in no worker's cache. Campaigns on other files go on. The only cure is to read that file again, and the promises say that restarts in turn
recall nothing, so the wait stays. Where a mount and an unmount take a minute, reading again would be no quicker.
