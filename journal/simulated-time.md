# How the simulator spends its time

## The problem

A default workload has 1.45 million tasks and should simulate in about a minute; Helix in full has
29 million and ten minutes. That is 40 and 20 microseconds a task, in Python, for the real core and
the world around it together. And the simulator is worth little unless the core is the real one.

## What the core is given

One option was to call the scheduler directly and skip the protocol. It was rejected unbuilt: the
judge, the roster and the messages are where the races are, and the fault trials need the same
node models. So workers, storage nodes and the tape service are models that send the real messages,
and the drives are the library's own timeline.

## A tick

Stepping the core at each event is exact, but each step has a fixed cost. So the nodes keep exact
times and the core hears from them once a tick. The worry was that the latency would bend results,
most of all where buffer or slots are scarce. With 200,000 files (`bench/schedule.py --tick`):

| tick | `tight`, days | CPU | `busy`, days | CPU |
| --- | --- | --- | --- | --- |
| 4 s | 67.12 | 35 s | 98.15 | 28 s |
| 40 s | 67.12 | 22 s | 98.15 | 21 s |
| 240 s | 67.20 | 14 s | 98.49 | 12 s |

The default is a fiftieth of a task, 40 s here. It costs nothing visible, and 240 s would cost 0.1%
to 0.35%, which is as much as some targets leave to spare.

The tick made one thing false. The referee wants a campaign active within 0.01 s of its start, and
activation takes a plan and a barrier. So at a submission the core and the nodes talk with no time
passing.

## Where the rest went

| Finding | Change |
| --- | --- |
| A fifth of a Helix run was the leader listing outputs, and the model keeping them to answer. I had first built a paged store of 11 bytes an attempt for this. | Without faults, nodes keep no outputs. The trials use a plain dict, and the paged store is gone. |
| With 1,000 workers, nearly every message carried one task. | A worker's news within a tick goes in one report, and past 50 a pool one worker stands for several nodes. A result whose task has a twin starts a new report, or the later twin could be heard first and win. |
| At full size the profile's top lines were those that allocate: the garbage collector. | A high threshold during a run. A tenth of Helix in full went from about 140 s of CPU to about 100 s, on a busy machine. |

After that the profile was flat: about 36% the world and 64% the core. I concluded that going further
meant a core that handles tasks as arrays. [cost-of-a-task.md](cost-of-a-task.md) has what came of that.

## The baselines

The window baseline takes 104.5 days on `helix`, where the throw-away model in the starting design
took 86.4. That model chose the better of oldest-first and fullest-first mounting, so I guessed that
fullest-first was the difference. It was worse: 107.3 days and 106,458 mounts against 57,937 for the
window, and 120.2 days against 111.0 for on-demand recall. Oldest-first stayed. The gap is not
explained, so the gain over today's practice may be smaller than our table makes it look. Our
on-demand recall, on the other hand, is far better than that model's 228 days; it has the same
sorting library as the window.
