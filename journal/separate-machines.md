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

## Found on the way

- The first plan was to list 12 storage nodes and start 3, then 6, then 12. But a listed node has its
  share of the cap before it ever starts, so 3 nodes would have had a quarter of the buffer. The
  coordinators now list three, and the others join as added nodes do.
- With five workers and tasks of 0.5 s, killing the leader gave 0.86 s without a commit, and then a
  second silence of 3.7 s. All had reconnected 1.1 s after the kill. A new leader cannot know how many
  workers there are, so it starts nothing until none has said hello for a fifth of `worker_grace_s`.
  No attempt was repeated. Tasks of an hour would not notice, but with short ones the time to the first
  commit understates the pause.
