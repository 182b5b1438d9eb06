# A storage node that is late

## The problem

With 1,000 workers and tasks of 1 s, twelve storage nodes [spent their loops on TLS handshakes](leader-throughput.md#where-it-ended)
until they ran out of memory. `bench/overload.py` is that fleet in miniature: a real cluster with 100 workers, whose
storage nodes get a tenth of a core each. **All that follows was shown on one machine only**, whose 32 cores had a load
of 20 to 125 from other work. The fleet has not been run again.

The fault was new. With 1,000 slots, `25bf687` reached 586 tasks a second, and `9e7e571` committed nothing.

## Causes

Most are of one kind: giving up a late call closed its connection, so a late node got more to do.

| cause | cure |
| --- | --- |
| Each probe was an HTTP request. A worker in doubt sent four a second and cancelled the late ones, so each needed a handshake. One complaint set every worker probing | Probes travel on the worker's WebSocket, one at a time |
| Probes queued at a lock, which passes one in each turn of the loop, and each held its connection's buffers. We saw 350 there, in a run that recovered. We take this for the fleet's growth in memory, but have not shown it | They share a batch, and hold nothing |
| After 5 s of silence the WebSocket was dialled again, even in mid-handshake | Its requests fail and it stays. Nothing more is sent until the node answers. It is replaced if the node's kernel acknowledges nothing for 2 s, or after 30 s |
| Large transfers gave a handshake 5 s, were not kept past 1,000 connections, and all started at once | 30 s; 6,000; 16 in a turn of the loop, and none whose caller has left |
| A mark was given 2 s, and the next needed a new connection, which takes several times as many turns. All witnesses timed out while the nodes served downloads | Three times what the last call took, from 2 to 8 s |

The first three went in together, and gave 330 to 750 tasks a second, with 1 to 10 dials a second in place of 1,100.

For inputs of 80 kB, with 4,000 slots and three nodes on one core, these are tasks a second in each 10 s. Each row adds to
the one above. The noise is as large as the later steps, so the witnesses' patience has no figure of its own.

| | |
| --- | --- |
| the first three cures | 115, 50, 312, 129, 207 |
| patient handshakes, and more connections kept | 1, 83, 0, 0; and 2, 250, 117, 448 |
| 32 starts in a turn | 121, 556, 649; but in three other runs nothing for over 20 s, in two of which we saw the witnesses time out |
| 16 starts, and patience with witnesses | 0, 27, 184, 69, 245, with 0.12 to 0.23 of a core a node, against 0.2 to 0.33 above |

## Wrong guesses

- **Each slot dials for itself.** Only for files of over 64 KiB. The fleet's slots shared one connection to each node.
- **Closed connections are freed late.** Plain requests leave nothing. A dropped WebSocket kept 47 kB until the next search
  for cycles, which on a storage node comes soon enough. A coordinator searches hourly, or after two million objects, so
  its links now break the cycle: 0.1 kB.

## Other options

| option | verdict |
| --- | --- |
| A kept HTTP connection for probes | Twice the handshakes, just when the node is behind. Not built |
| `TCP_USER_TIMEOUT`, to tell a cut from a crowd | It also ends a connection whose reader is only behind. We read the kernel's count of retransmissions instead |
| A quicker curve | The server's part of a handshake takes 0.27 ms in place of 2.2 here, where the host prefers P-384. That stays [the host's decision](large-transfers.md) |

## Coordinators and tape servers

These were read, and not run under such a load. A node's probes of a coordinator go one at a time and wait 3 s, and the
coordinator [skips callers that have left](separate-machines.md). A tape server's callers already wait 30 s for a
handshake, and it takes 2,000 at most.

## What is left

- Full nodes did about a third less than `25bf687`'s, in one run each. Probes are the likely cause: a worker whose calls are late still sends up to four a second.
- The nodes that are furthest behind are set aside for a while, with an alarm. In the runs with small files, those that we could name were the witnesses, whose marks weigh ten times too much in the miniature.
- In a burst of thousands of dials, one that came early can wait 13 s, since the newest go first.
