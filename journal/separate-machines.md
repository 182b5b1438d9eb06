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

## What happened

The run was not made. Machines were asked for twice, 28 with 164 cores and then 12 with 80, and none
could be started either time. Asking for the full size first may have been the mistake: it took one of
the two tries that there was time for.

Instead the same processes ran on one machine for five minutes; [docs/scaling.md](../docs/scaling.md)
has the figures. The first cluster was founded with 6 storage nodes by mistake, so the 12-node rows
come from a second. Stopping the first cut short the read-back of a run with a killed leader, which
then counted 46,004 faults; those looked at all named a node that was stopping. That run is left out.
It had made 10,600 tasks/s, and its longest silence was 1.9 s.

## Found on the way

- The first plan was to list 12 storage nodes and start 3, then 6, then 12. But a listed node has its
  share of the cap before it ever starts, so 3 nodes would have had a quarter of the buffer. The
  coordinators now list three, and the others join as added nodes do.
- With five workers and tasks of 0.5 s, killing the leader gave 0.86 s without a commit, and then a
  second silence of 3.7 s. All had reconnected 1.1 s after the kill. A new leader cannot know how many
  workers there are, so it starts nothing until none has said hello for a fifth of `worker_grace_s`.
  No attempt was repeated. Tasks of an hour would not notice, but with short ones the time to the first
  commit understates the pause.
- With 1,000 workers that second silence was 8.0 s. The logs have 1,500 connections for 1,000 workers:
  the extra 500 came at 80 a second, which is the pace at which a leader moves workers to a follower.
  Each was a hello, and began the wait again. In the run that was left out, only 60 were moved. Neither
  rule is wrong alone. Counting only a worker's first hello should cure it; that has not been tried.
- More storage nodes cost more CPU in all: 0.34 core-seconds for 1,000 tasks
  over 3 nodes, 0.44 to 0.53 over 6, and 0.53 over 12. With 500 workers and 12 nodes it was 1.1, at
  a lower rate. Smaller batches are the guess; no profile was taken.
- Of the first fetches from 3 and 6 nodes, 2,918 timed out while connecting; with 12, none did. Each
  node has 1,000 TLS handshakes to make at once, but the cause was not looked into.
