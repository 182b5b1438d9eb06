# A failover with 20,000 pilots

## The problem

With 6,000 busy pilots on TLS, no `status` was answered for 72 s after the leader's death, until the pilots left. Every pilot
polled every coordinator, dialled the leader, was sent on, and dialled a follower. It gave up after 3 s and came again after 50 ms.
All those handshakes shared a loop with the lease and the log. At 20,000 pilots, `f013c15` does not get as far as a failover.

## The roofline

For 20,000 pilots, on a shared EPYC VM. A handshake was timed in memory, with OpenSSL 3.0.

| cost | each | in all | so |
| --- | --- | --- | --- |
| TLS handshake | 2.3 ms for the server, 2.8 for the caller | 46 core-s for one a pilot. The old way had two to four | Most pilots must make none, and the rest need several processes |
| a heartbeat twice a second | about 40 µs, estimated | 1.6 cores | The period must grow with the herd |
| a hello with ten attempts | about 100 µs, estimated | 2 s of the leader | This is the floor for a new leader. It need not be avoided |
| a poll of each quiet worker, each second | about 15 µs in the core, estimated | 0.3 of the leader | Its period must grow too |
| the directory of 100 storage nodes | 6 kB | 120 MB for each change | It must cross to a relay once |
| sockets | 1.5 a pilot on each follower | 30,000, and a hard limit of 20,000 is common | Several processes |

## Options

| | |
| --- | --- |
| Back-off alone | Not built. It ends the collapse, but two cores then need 23 s for one handshake a pilot, on the loops that lead |
| Relays on a port of their own | Not built. Every site would need a new `cluster.toml` and a hole in its firewall |
| Relays behind the coordinator's port, which passes on the descriptor | Chosen. A worker names itself in its first bytes, as an ALPN name. All relays read one queue, so nothing chooses between them |
| Relays that outlive their coordinator | Not built. The loss of the machine must be met anyway, so there is one case |
| A relay that remembers what each pilot runs, and greets for it | Not built. It would be a second copy of the worker's books, to save one round trip on an open connection |
| The leader spreads the workers evenly | Removed, with `via`, `direct` and the stays. Pilots that live an hour even out by themselves, and a coordinator may carry them all |
| A worker calls one more coordinator while its own leads nowhere, and keeps the first that invites it | Chosen. It replaces the search, the detour and the relay's lease for workers. An outage costs at most one handshake for each coordinator |
| Admission at a set rate | Not built. A window of 256 unanswered hellos follows the leader's real pace, and needs no new message |

Storage nodes and tape services keep their own connection to the leader, since a delete is valid only on that.

## What each change gave

`bench/herd.py`, one run each, while other work held the machine's 32 cores at a load of 40 to 80. So the rows show kinds of failure more than speeds.
The first two had 60 s tasks and the rest 100 s. Each cell is: the longest gap in commits; all back after; attempts repeated.

| | the leader's machine killed | paused |
| --- | --- | --- |
| relays, and workers that keep their links | 5.8 s; 16,286 after 30 s; **43,347** | 3.9 s; 18,459 after 30 s; **17,753** |
| and the lease on a thread, a core whose costs do not grow with the workers, and waits that do | 1.6 s; 21.7 s; 0 | 4.6 s; 18,335 after 30 s; 0 |
| and no further call while a relay that hears the leader has the worker in its queue | 4.3 s; 30.1 s; 0 | 3.5 s; 17.0 s; 0 |
| and more relays while callers queue, no session tickets, 3 s before a new pilot's second call, 16 generators for 12 | 2.1 s; 12.2 s; 0 | 2.8 s; 16.3 s; 0 |

The changes within a row were not measured apart, but for the tickets: 0.4 ms of each side's handshake. In the first row no leader lost its lease, so
the thread gave nothing there. It is for work of other kinds: `tests/consensus/test_lease.py` holds the loop for 3 s. The repeats were the waits' doing:
a new leader gave up on absent workers after 15 s. [performance.md](../docs/reference/performance.md#a-herd-of-pilots) has the figures from a quiet machine.

## What failed

- **A collapse of the new design's own.** A call that timed out was made again within a second, and a new pilot called the next coordinator after 0.3 s.
  Of 3,000 pilots, 2,680 had joined after two minutes. Timeouts and resets now back off to 8 s. A refusal costs nobody anything, and does not.
- **Relays by the number of links.** The guess was 1 ms a handshake, and it is 3 with the upgrade. One or two relays had room, so 1,000 arrivals a second were too many.
  A run on a quiet machine kept 13 cores busy for 200 s, and gave no result. That is the likely cause: it was not examined.
- **The connection's age** was taken after the look at its first bytes, and two tests of late calls caught that.
- **A late word ended an excuse.** The checker's `flaps` repeated attempts when a second relay was cut off just as workers fled to it. The first relay's link healed,
  and brought their last reports and then their going, which looked voluntary. Those who leave a relay within 5 s of its silence are now excused.
  That gap was found by reading. That it caused those repeats was not shown.
- **A herd of 1,000 in one process of the checker**, on a machine with a load of over 120. It fell 15 s behind its own heartbeats, and never had all its pilots linked.
  The checker's herds are now 200 and 400.

## The lease

A beat took several turns of the loop within 0.4 s. It now has a thread and a connection to etcd of its own. The thread beats while the loop has turned
in the last 0.2 s, or is using a tenth of a core and has turned in the last 10 s. On real processes, `status` was answered by a new leader 3.1 s after the loop was blocked, and 12.9 s after it began to spin. After 7 s of work the old one answered.
One call into C that holds the interpreter's lock for a whole lease still stops it. A process of its own would cure that, and was not built.

A clock that leaves out the loop's own work was considered for every timeout. On a full loop it would stand still, and no dead peer would be noticed.

## Overload

5,000 pilots offered 20,000 results a second, on a machine with a load of 125 to 175. The leader made 4,900. When it was killed, commits
resumed after 3.7 s, all pilots were back after 4.9 s, and no attempt was repeated. That is one run.

## What it costs

With 12 workers, one run each, old and then new: the leader killed, 1.0 and 0.5 s without a commit; paused, 3.0 and 2.9 s.
A small cluster's workers now use followers too. So a follower that is paused should hold up its own for about 1.5 s, which was not measured, and one run with all 12 on a killed follower had a gap of 1.2 s, for 0.1.
The alarm for a worker that cannot reach the leader takes up to 10 s. `net/` has more lines than before, not fewer.

Tests of the old contract went with it: being sent on to a follower, asking to stay, and evening out. `tests/net/test_worker_route.py` guards what they did. The checker's
`relays` and `flaps` waited for the leader to move workers, and now kill the leader to scatter them.

## A question for separate machines

The generators' processes reach a whole core for a second or two while they make a lost machine's handshakes, and share 32 cores with all the relays. So
the times to return are partly theirs, and their calls come less abruptly than those of real pilots. With 20,000 separate pilots and a round trip of 50 ms, do
the relays' queues turn so many away that the return takes over 30 s? Nor do the played pilots fetch or store, so what 20,000 cost the storage nodes is not known.

## Secrets and addresses

The leader tells every link where the coordinators are, and each process puts that in its own `Site`. A coordinator's own process does not, since its gate goes by the file.
Secrets are read again when their files change. A signal or a command to reload was not built: pilots are out of an operator's reach, and a copy is all that is left to do.
An old token's end is written beside its digest, so no second step can be forgotten. `renew` has no overlap unless asked, since it is also the cure for a leak.
