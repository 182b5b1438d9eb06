# A thousand workers on separate machines

## The problem

A rehearsal's 1,000 workers have a link each, but share a few processes, and each process has one
storage client. So a storage node sees a few connections with full batches, where a real site gives
it 1,000 with one request each. The load generators of `bench/coordinators.py` leave storage out.
Neither can say what separate processes cost, or what a network adds.

## Options

| | |
| --- | --- |
| Spread `carousel rehearse` over machines | Not built. Its time zero is a monotonic clock that the processes share, and it reads all logs and buffer folders from one disk |
| The black-box checker with more workers | Not tried. It is built to judge faults at a low rate |
| Only `carousel worker` with a real command | Kept as one pool. Two workers of two slots made about 200 tasks/s, so alone it would measure how fast the workers' machines start processes |
| A worker process with the payload inside it | Kept as the other pool. Three of 200 slots made 10,900 tasks/s, at 44 MB each |

Both pools give the same output, so one check serves both.

## First, on one machine

For hours no machines could be had, so the same processes ran on one VM of 32 cores (`43b9668`). With 1,000
workers they made 11,000, 12,600 and 14,700 tasks/s on 3, 6 and 12 storage nodes, and 2,400 with real commands.

- The first plan was to list 12 storage nodes and start 3, then 6, then 12. But a listed node has its
  share of the cap before it ever starts, so 3 nodes would have had a quarter of the buffer. The
  coordinators now list three, and the others join as added nodes do.
- Killing the leader gave a short silence and then one of 8.0 s. A new leader starts nothing that it found
  staged until no worker has said hello for a fifth of `worker_grace_s`, and each worker that it moved to a
  follower, at 80 a second, began the wait again. Now only a first hello counts.
- 2,918 first fetches timed out while connecting. uvloop accepts one connection in each turn of its loop:
  200 that waited took 201 turns, and asyncio's own loop 1 to 3. With 1,000 clients at one busy node, the last
  was served after 8.5, 10.3 and 14.0 s, and after 2.9, 3.9 and 3.6 s once it accepted in batches.
- Those stand-ins all held their slots for exactly 1 s, so a worker's 20 tasks ended together and shared their
  frames. That flatters the cluster, and made one run read 131 tasks/s of a possible 120. The times are now random.
- `fleet local` was written as a substitute, with a namespace that can be cut or delayed. With random times, and
  one disk for all, 12 nodes and 1,000 workers made only 5,100 to 8,400 tasks/s on `ad374cb` and 5,400 and 9,500
  on `33f44ef`, with the VM nearly full. In a third run no coordinator answered while the workers started. That
  was put down to a lack of CPU, and the workers got a low priority. It may as well have been the collapse below.
- Its partition made servers log over 1,000 tracebacks. A storage node did so for each caller that had left in
  mid-handshake, and no longer does. Both of those runs reached their time limit before they ended, and that
  was not looked into.

## Then on 26 machines

They were had for half an hour. [The last section](#the-runs-of-each-revision) has the figures.

### A leader that never answered again

The workers were cut off for 35 s. When the network healed, 296 got a link in the first 10 s, and no other did.
Three minutes later `carousel status` still said that no coordinator led, though the leader held its term. Its
listen queue had 3,458 connections, 2,723 sockets had been closed by their callers, and over 80% of a profile was
in the TLS handshake. That run was abandoned, so its outputs were not checked.

A probe gives up after 3 s and is tried again. Once the queue is 3 s long, every handshake is with a caller who has
left, and 700 workers refill it as fast as a slow core empties it. Nothing ends that state.

It had been looked for, and missed. On one machine, 1,000 links that met a busy leader were all in after 6 s,
so the coordinator's port was left as it was. That leader's core was faster than the one that failed.

| option | |
| --- | --- |
| Accept in batches, as storage nodes did | Not tried alone. The core was already full of handshakes, so accepting faster has nothing to give |
| Skip callers that have hung up | Chosen; it costs one `poll`. Alone, it would still serve those who are about to |
| Serve the newest first | Chosen with it: whoever is served has the whole timeout left. An old caller can starve during a flood, and then calls again |
| A longer timeout, or more back-off | Not tried. Either slows every failover, and only moves the size at which it collapses |

`net/lobby.py` does both, 32 to a turn, for coordinators and storage nodes alike. With the same cut and the same slow
machine leading, all 1,000 were back in 4.7 s. That is one run each way, and the two halves were not measured apart.
The price is that a coordinator now listens on one address of its name, as storage nodes always have.

### The tape service

It used 0.16 of a core at 5,000 tasks/s, and 0.86 at 6,700 once three storage nodes had fallen behind. The first
guess was that a held drive, which resumes after each delivery, cost a round of the library for each read. Making it
wait for half its backlog changed nothing: 17,200 tasks/s before and 17,500 after, at 0.95 and 0.96 of a core.

The profile's time was on lines that allocate, which suggested the garbage collector, walking up to 49,000 waiting
tasks. With a higher threshold the process took 0.61 in place of 0.95 at 12 nodes and 0.29 in place of 0.86 at 3,
but still 0.93 at 6. The rate hardly moved, since the coordinators and storage nodes were full too.

### Left as found

- After a failover one follower relays all the workers for good, and the rate halves. Moving some to the follower
  that returns is the obvious cure. But the leader was also full, at 9,500 tasks/s where it had used 0.64 of a core
  for 17,200, with much the same profile. So that may not be all.
- The first run at 50 ms came after such a failover, and made 9,800 tasks/s. Without the delay the same cluster made
  9,500, so the run was repeated on a fresh one.
- In the first failover, commits stayed under 1,700 a second for 8 s, while 900 workers were moved from the new
  leader to a follower. In the second only 120 were moved, and there was no such dip. The cause was not found.
- Real bytes were to be measured on ten of the large storage machines. A module was left out of the copy, and the
  machines were released before the error was read. Four small ones stood in. The large ones' bare network, at
  50 to 290 MB/s, would have been the limit too, or else their disks, at 180 to 300 MB/s.

## Again on 26 machines

These were other machines of the same sizes, for 22 minutes. [docs/internals/architecture.md](../docs/internals/architecture.md) has their figures. The
rows with 6 and 12 nodes ran on one cluster: 6 nodes, 12 twice, 50 ms, the failover, the cut, 500 workers, and commands.

### A storage node that hung

The first run, on `27bdcc7`, had 3 storage nodes. Two of them fell silent under the load. All 200,000 tasks committed, in
under two minutes, but `s1` did not recover, and 21,500 unclaimed files stayed on the books. It used a whole core and grew to 3.6 GB.
Of 202 samples of its stack, 199 were in a barrier's `asyncio.wait`.

The leader asks for a barrier when a visit to a cartridge has ended with reads unaccounted for. The node made each barrier
wait on every unlink under way, so the cost was their product. It had 17,000 files to remove; the barriers were not counted.
A restart did not help, since the leader sends again every barrier that a node owes: after 50 s it had 1.6 GB, and had lost its
link again. The cluster was given up under three minutes after its last commit, so promise 4's limit was not reached; the node
was still removing files, slowly. That
run has no rate, and its outputs were not checked.

[Barriers now wait in a queue](barriers.md), at a constant cost for each. On `94529e1` the same row, from
empty disks, ended with an empty buffer and at most 240 MB on a node. That is one run, and no node fell silent in it, so it may
not have met the same backlog.

### The rate after a failover

Spreading works: the followers had equal shares of the workers about 20 s after the kill. The rate then was 69% of what it had
been, where it had been half, and it did not rise in 100 s. The new leader's core was full.

- **Its machine was slower,** at 12 ms for the loop against 10 to 11 under load. Single timings on each ran from 7 to 15 ms, so
  that could be a third of the loss, or most of it. With 500 workers the same leader took 0.89 of a core for 9,500 tasks/s.
- **Profiles show nothing new.** `Leader._step` had 60% of 293 samples on the old leader, and 64% of 392 on the new, with
  much the same parts.
- **The loss is not steady.** The same leader made 12,000 to 15,500 tasks/s for the 7 s before the cut, early in the next
  campaign, and 10,000 after it. It also spent 6 s in every 30 on a checkpoint, of a catalog that had grown to 2.8 million tasks.

A run as long, with no failover, would tell these apart, and was not made.

The dip came back, as in the first failover on `785b0fc`: 2,100 tasks/s from 5 to 17 s after the kill, with 7 seconds under 2,000. About 1,000
links were moved in the first 15 s. Meanwhile the leader took 10 s
over a checkpoint, and the old one rejoined. After the cut, too, the rate stayed under 7,000 until the moves had ended, at
19 s. So the moves are the suspect, but no run was made without them.

## The runs of each revision

These are from the first 26 machines, where the loop took 7, 16 and 11 ms on `c1`, `c2` and `c3`.

| storage nodes | workers | revision, leader | tasks/s | of a possible | result to verdict, p50 / p99 in ms | cores: leader | busier follower | a storage node | tape |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 250 | `785b0fc`, c1 | 4,950 | 5,000 | 46 / 80 | 0.36 | 0.48 | 0.93 | 0.16 |
| 3 | 500 | `785b0fc`, c1 | 7,000 | 10,000 | 119 / 487 | 0.28 | 0.50 | 1.18 | 0.45 |
| 3 | 1,000 | `785b0fc`, c1 | 6,700 | 20,000 | 237 / 839 | 0.31 | 0.51 | 1.15 | 0.86 |
| 3 | 1,000 | `a41738e`, c3 | 5,600 | 20,000 | 398 / 2,302 | 0.52 | 0.43 | 1.14 | 0.29 |
| 6 | 1,000 | `785b0fc`, c1 | 12,400 | 20,000 | 212 / 687 | 0.45 | 0.82 | 1.17 | 0.97 |
| 6 | 1,000 | `a41738e`, c3 | 10,800 | 20,000 | 264 / 919 | 0.68 | 0.74 | 1.15 | 0.93 |
| 12 | 500 | `a41738e`, c3 | 9,750 | 10,000 | 80 / 302 | 0.87 | 0.67 | 1.00 | 0.49 |
| 12 | 1,000 | `785b0fc`, c1 | 17,200 | 20,000 | 231 / 469 | 0.64 | 0.88 | 1.01 | 0.95 |
| 12 | 1,000 | `785b0fc` with the change of `ab330f4`, c1 | 18,000 | 20,000 | 173 / 375 | 0.85 | 0.90 | 1.15 | 0.61 |
| 12 | 1,000 | `a41738e`, c3 | 14,200 | 20,000 | 423 / 880 | 0.96 | 0.87 | 1.09 | 0.77 |
| 12 | 1,000, **50 ms away** | `a41738e`, c3 | 12,100 | 19,000 | 557 / 1,117 | 0.95 | 0.83 | 1.06 | 0.67 |
| 12 | 1,000 **running `sha256sum`**, 2 slots each | `a41738e`, c3 | 4,600 | | 83 / 470 | 0.54 | 0.57 | 0.68 | 0.21 |

| the leader and its etcd member are killed, and started 5 s later | `785b0fc` with `ab330f4`; c2 takes over | `56354ad`; c1 takes over |
| --- | --- | --- |
| longest time without a commit | 0.6 s | 0.7 s |
| all 1,000 have a new link after | 1.3 s | 1.5 s |
| seconds with under 2,000 commits | 9 | 2 |
| extra attempts | 228 | 0 |
| tasks/s for the rest of the run | about 8,500 | about 7,800 |

On `56354ad`, after a cut of 35 s, commits resumed in 1.6 s, all workers had a link in 4.7 s, and the rate was over 14,000 in
7 s. There were 9,900 extra attempts.
