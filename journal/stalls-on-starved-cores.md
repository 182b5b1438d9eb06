# The slow `status` and `submit`, and the other times that were missed

The lab once had a `status` of 28 s beside a muted worker, and a `submit` of 14 s beside a slow one. Neither record was kept. A model played those faults again.

## The two stalls

`partial 371` with `worker:slow-net`, `worker:mute-coordinator` and `worker:mute-storage`:

| where | runs | slowest `status`, s | slowest `submit`, s |
| --- | --- | --- | --- |
| 32 shared cores at a load of 70 to 130 | 2 | 7.2; 2.9 | 8.8; 2.1 |
| 16 cores of a quiet machine, 0.4.0 | 3 | 0.2 to 0.4 | 0.8 to 0.9 |
| the same, `d1300c77` | 2; a third was cut off at 270 s, where the others took about 260 | 0.3; 0.4 | 0.7; 0.8 |

**The stalls that came back were a leader without a processor.** The worker's fault had no part in them:

- Commands that changed nothing were as slow as a `submit`, and `/v1/member`, which does no work, took up to 3.8 s. A `status` took two to four times as long as that, since it waits for an append.
- They were as slow between two faults as during one.
- In the second run the leader's thread was sampled. While it waited for a core 35% of the time, the slowest `status` took 0.3 s. At 78% it took 3.2 s. It never ran for over half of the time, with or without a fault.
  The checker asks ten times a second however late the answers are, so a queue forms once the leader gets too little.

Both old stalls were on overloaded machines too, so this is their likely cause. [A starved leader that held on](bugs/starved-leader-holds-on.md) may have added to the first.

Two wrong guesses: that the `submit` was queued for room which the slow worker pinned, and that a client's connection inherited the worker's mark in the lab's firewall. Neither fits the first point. Nothing was changed.

## The herd

10,000 pilots on TLS lose their leader, on the quiet machine, with each coordinator and its relays pinned to one core. All were back after 30.6, 24.2 and 23.4 s with 0.4.0, and after 29.4, 23.5 and 29.3 s with `d1300c77`.
*All* is 98% here, with commits going on. The run that had only 7,967 back after a minute did not recur. [The manual's 9 s](../docs/reference/performance.md#a-herd-of-pilots) is for relays that have 2.4 to 4.2 cores, and was not measured again.

## A failover with 10,000 campaigns

The core alone, with 10,000 requests of 100 files, nearly all staged, took 6.1 CPU-seconds of the loaded machine from its start to its first attempts, with the simulated nodes' own work.
The profile has no large part to remove. Making the queues, indexing them, seating them, scanning them for ready tasks and ordering reads each take between a twentieth and a quarter.
To reach 5 s, followers would have to keep those structures ready. That was not built.

## A slow node

A late call is seen after 0.5 s, and three races take 2.25 s. So 2 s needs a weaker proof, which [takes sound nodes out of use](waits-for-storage-nodes.md#open). It stays open, and so does the `submit` that waits for it.
