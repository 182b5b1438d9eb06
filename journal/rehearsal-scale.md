# Why rehearsals were later than the simulator

## The problem

A rehearsal should end within 3% of its simulation. `interrupted` was 4 to 7% late at a time scale of 4,000, and `dominoes` 7 to 12%
at 9,000. The suspects were planning, timers that are not scaled, the leader's load, and a bug.

## What the traces say

On 392a67a, each on a quiet VM of 8 cores:

| Workload | Scale | Later than simulated |
| --- | --- | --- |
| `interrupted`, seeds 8101 to 8103 | 4,000 | 1.0%, 1.1%, 0.5% |
| `dominoes`, seeds 8101 and 8102 | 9,000 | 5.2%, 5.0% |
| `dominoes`, seed 8101 | 4,000 | 0.1% |

`interrupted` was no longer late. Whether a change since had cured it, or the machines differ, was not traced.

In `dominoes` the mounts and attempts were the same to 3%. But from day 6 to day 30 the drives read for 83% of the time, against 91%.
Sick campaigns then hold most of the buffer, so the main pass goes as fast as its files pass through the rest. The mean life of
such a file, in the scenario's seconds:

| | simulated | at 4,000 | at 9,000 |
| --- | --- | --- | --- |
| being read | 137 | 137 | 137 |
| from its last byte until its task starts | 30 | 106 | 297 |
| running, beyond its 3,600 | 0 | 8 | 11 |
| until the commit | 30 | 73 | 183 |
| until its removal | 0 | 59 | 186 |
| all waits, in wall milliseconds | | 62 | 75 |

So a file spends 60 to 75 ms on real messages, appends and fsyncs. At 9,000 that is 11 minutes, or a sixth of a run, and the buffer
turns over that much more slowly. At a real site it is 0.002%. The waits grow a little with the scale because the leader then uses half a core, and lets
news gather.

## The choice

Nothing was changed. The waits could be cut by stepping at every message, which costs the leader its peak rate. They could be
hidden by shortening the stand-in's runs, which would bend the trace. The manual says instead how to choose a scale.
