# Consensus: etcd for the log, and little else

## The problem

Nothing may be acknowledged, and nothing deleted, before a majority of coordinators has fsynced the
commit. A leader change must take under 5 s, in a Python process whose event loop can stall for a
second or two.

## What to build on

Measured or read before any code was written:

| option | finding |
| --- | --- |
| PySyncObj 0.3.17 | no fsync at all for 100 acknowledged writes, under strace |
| raftify, rraft-py | no Linux wheels, and last released in 2024 and 2023 |
| etcd over gRPC | 1 kB: 1.6 to 1.8 ms; 512 kB: 7 to 11 ms. But that client has no TLS and no learner calls, and the others did not resume a watch or were at 0.x |
| etcd over its JSON gateway | 1 kB: 1.5 to 1.9 ms; 512 kB: 26 to 31 ms. Needs only aiohttp |

We chose the gateway. It costs about 55 ms a megabyte with TLS, so bulk data goes in files beside
the log. `GOGC=400` and `GOMAXPROCS=4`, alone or together, moved neither latency nor etcd's CPU
outside the noise (4.2 to 5.3 ms at 1 kB), and were dropped.

The gateway had one surprise. With a client certificate that has a common name, etcd 3.4 logged a
warning for every request. Sending no `Accept` header stopped it.

## No leases

An etcd lease of 2 s gave takeovers of 2.2 to 2.5 s, and of 3.1 to 3.5 s when etcd's own leader died
too, since a new etcd leader renews every lease. And 2 s would not survive a stall of 2 s. So the
leader rewrites a key five times a second, and a follower that has seen no change for 3 s swaps
itself in, if the key is still unchanged. Since that is safe at any time, a follower also asks a
silent leader directly, and takes over at once from one that refuses the connection: a `kill -9`
costs 0.6 s, and a stalled loop costs nothing.

A heartbeat counts only if the one before was seen to land. Otherwise a leader that can send but not
hear would keep its term alive for 3 s before the others even began to count.

The first version took 3.6 to 4.7 s when the leader's machine was cut off. We first blamed the
test's proxy, which did block for 47 ms on each connection; with that fixed it still took up to 4.5 s.
The cause was that a dead leader's last write often shows only after etcd's own election, and the
followers took it for a sign of life. They now date a change from the read that first went
unanswered, and grant a second of working quorum in any case. The same faults then took 3.03 to
3.13 s, and at worst 3.73 s with five coordinators.

Three seconds proved too much of the five allowed. In a whole cluster on a starved machine (load 170
on 32 cores) a muted leader was replaced after 3.7 s, and the first commit was seen after 5.1 s. The
wait is now 2.6 s, about the least that outlasts a stall of 2 s between two heartbeats.

## From the lease to the first commit

A shorter lease did nothing for the 2.1 s that came after it. `bench/failover.py` times each step with
a whole cluster on two cores beside busy loops. With 20 loops, all that follows the lease took about
0.55 s, since the kernel favours processes that sleep. With 100, the first two runs took 5.2 and 5.3 s.

| step | before | now |
| --- | --- | --- |
| beginning a term | claim; move the head; ask each witness who it is; confirm the claim; mark | claim and head in one write; mark. Followers ask the witnesses beforehand, so the claim is the confirmation |
| a node finds the leader | a probe every 0.3 s | the probe is held until the coordinator leads |
| it leaves the old one | 0.1 s for a polite close, and a pause of 0.05 s | at once |
| a client finds the leader | asks all, and waits 3 s for the paused one before asking again | keeps asking those that answer |

| seconds from the pause: median (worst) | led | linked | committed | `status` answered |
| --- | --- | --- | --- | --- |
| 50 loops, 20 runs, before | 2.94 (3.20) | 3.25 (3.74) | 3.47 (3.90) | 5.78 (6.74) |
| now | 2.70 (2.86) | 2.80 (2.98) | 3.08 (3.37) | 3.52 (4.24) |
| 80 loops, 8 runs, before | 3.15 (3.47) | 3.59 (4.01) | 3.92 (4.27) | 6.14 (6.42) |
| now | 2.67 (2.86) | 2.79 (2.93) | 3.22 (3.42) | 3.59 (3.81) |

The largest gain was the client's, which nobody had suspected, since the log's own benchmark has no
client. Only 32 probes are held, so that a thousand workers do not all arrive in one instant and
ahead of the followers that should carry their links.

The benchmark's first version let the loops move between the two cores, and its results swung from
2.8 s to, three times on the old code, 11 to 20 s. Those three were not explained. With 140 pinned
loops the new code took 4.2 to 11.6 s, and changed leaders unprovoked.

The run with 100 loops also found a livelock. The cluster lost its quorum and formed anew, but did
not open within the 15 s allowed, so it was killed and formed again, three times until the run ended.
That allowance now doubles with each try.

## Alarms, and a full disk

Under either of etcd's alarms every write is refused for good, while reads go on. So each coordinator
took itself for healthy, and none could lead.

For `NOSPACE` there were three ways. Turning the quota off leaves the disk as the only bound. Forming
a new generation is a compaction and a defragmentation in one, but the gate may then wait for a
coordinator or a witness that the running cluster could do without. So etcd's own recipe comes first,
run by one coordinator for all members in turn. It cannot help if the log itself fills the quota,
since the checkpoint that would trim it is a write. Only then is a new generation formed, with a quota
to fit.

For `CORRUPT` we meant to rebuild the member named. But etcd 3.4's check names none, as its source
says, so all are rebuilt, from frames whose checksums settle who is right.

A full disk used to end the coordinator at the gate, where it writes its seed. It now waits there.
Writing that showed a second fault: a coordinator that had taken the joiner's seat and then given up
kept it for as long as it answered at all, and with five that shut out every other.

## Other versions of etcd

The tests of consensus and the coordinator passed unchanged on 3.5.30, and a rolling upgrade from 3.4.16
through 3.4.23 and 3.5.16 to it kept one generation throughout. The new test of a full disk then died of `SIGBUS` on both 3.5 releases,
as it read the database through a map on a full tmpfs. We take the cause to be a hole at the file's end,
which tmpfs must fill to map. The gate now waits for 20 MB before it reads, and the test passes.

Neither Debian nor conda-forge has 3.6 or 3.7. We built 3.6.14 and 3.7.0-beta.0 from source against
Debian's Go libraries. Those lack the Raft library, so we used the last one in etcd's own repository,
of December 2022, which 3.7.1 has outgrown. Each version alone passed the tests. Mixing them did not:

| three coordinators, one changed | before | now |
| --- | --- | --- |
| one minor version up | joins | the same |
| 3.4 to 3.6 | the cluster formed anew 7 times in 40 s, with writes waiting up to 4.7 s. With 3.7, the two old members' logs showed them dying as they applied an entry | it waits and says why; the longest write took 0.11 s |
| one minor version down | never joined: etcd's cluster version only rises | joins in 2 to 3 s; the longest write took 1.1 to 2.0 s |

For the last, etcd has a downgrade call, but not in 3.4, and it must be cancelled to go up again.
Closing the generation needs nothing new, since the log is loaded from our own frames. It also cures
the last old member of an upgrade, should the others move on while it rejoins. Its price grows with the
log: with 30,000 to 47,000 entries and no checkpoint, at a load of 90, a write waited 6 to 14 s.

We expected a 3.7 learner to die on the old entries of a generation that began under 3.5. It did not:
from 3.6 on, a new member is sent the database. That is also why 1 join in 12 took 6.5 s, not 0.6: the
member's first proposal got no answer as the database arrived, and etcd waited out its timeout.

3.7 drops the experimental name of the setting that lets a peer dial from any address, and 3.6 refuses
both names at once. No test had needed the setting, because every certificate names 127.0.0.1.

## No watches

etcd 3.4 has known bugs that lose watch events, and a watch needs code for compaction and for
reconnecting. A follower only has to be warm, so it polls: one linearizable read every 50 ms gives
the leader, the head and the next entries. Each entry names the digest of the one before it, so a gap
or a fork cannot pass. We did not build the version with watches.

## Bulk files without a race

A follower cannot know what the leader has published and not yet named. Rather than tell it, the
leader offers each file again at the moment that a record names it, with that record's sequence
number, and the follower keeps the file until a checkpoint has passed that number. If it has
already dropped the file, it is sent again.

## Witnesses' cost

The mark follows the etcd commit, and cannot overlap it: a mark for an entry that never committed
would shut the gate for good. It added 2.7 ms to a 1 kB append (2.3 to 5.0 ms), in a benchmark where
all three witnesses share the leader's process. [start-gate.md](start-gate.md) says what it buys.

## An older etcd's gateway

Before 3.4.17 the JSON gateway passes on replies of 4 MiB at most. On 3.4.16, a follower that met eight
entries of 1 MB after small ones asked for the same 8 MB again and again, and never caught up. Refusing
those versions was the alternative, but a reply that is too slow has the same effect on any version. So
a read that fails is now tried with a quarter as many entries.
