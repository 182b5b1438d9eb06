# How many commits one leader can make

The aim was 20,000 a second with a p99 wait under 250 ms, from 1,000 connections and 200,000 slots
(`bench/coordinators.py`). The rate was reached and the p99 was not. Current figures are in
docs/performance.md. Each figure below is one run. "Busy" is a 32-core VM at a load of 30 to 120, and
"quiet" a like one with nothing else on it.

## Staying the leader

The first run (busy, 21,000 offered) made 10,551 a second, with 12 elections in two minutes. One turn
of the loop took seconds, the lease lapsed, and each successor met a larger flood.

Bounding what a step takes in stopped the elections, but gave 8,328. An append needs many turns of
the loop, and each turn now held a step: there were 100 appends in 170 s. Hence `TURNS_PER_STEP`.

## Frames

| change (quiet, 21,000 offered) | commits a second |
| --- | --- |
| workers pace their reports (80 ms), and attempts share a frame with verdicts | 13,002, with 42% of the leader in transport |
| followers relay workers' links | 15,302 |
| collect only young garbage | 15,253; the longest gap fell from 1,005 to 452 ms |
| `PYTHONMALLOC=malloc` with huge pages, beside the last | 13,489 |

Sharing frames was dropped after the relays came: a test showed that it left slots idle while the
log stalled.

## Memory, not instructions

The profile was now flat, with no function over 8%. The plan was to log commits as columns and judge
them with NumPy. But `perf` showed 13% still in the garbage collector, and the hottest lines were
plain look-ups: an attempt's objects lie untouched for ten seconds, and are cold at every use.

| side by side (busy, 26,000 offered) | commits a CPU-second |
| --- | --- |
| before | 18,400 |
| collect only after 2 million more objects; encode and free each commit while it is warm | 20,300 |
| and collapse Python's own arenas into huge pages (`coordinator/memory.py`) | 27,500 |

So the earlier test of huge pages had misled: it changed the allocator too. On the quiet VM, at
21,000 offered, the three changes took 17,355 to 22,043. Columns were never built. They would have
needed a second path for the simulator's batches of one, for a guessed 4%.

## A wrong guess: leave the backlog as bytes

A backlog of decoded messages goes cold, so the leader was made to stop reading from relays while it
was behind. Side by side at 40,000 offered, it gave 24,470 against 24,026, which is noise, and the
p99 rose from 5.5 to 15.7 s, probably since one relay was starved. It was removed. Two changes from
the same trial stayed, with no gain of their own shown: a pause after a large append, and relays that
gather for 5 ms instead of 2.

## Bursts

A thread that sampled the loop whenever it was late found what made the tail:

- When a campaign came back under its budget, admission filled the orders of all 24 drives in one
  step. That stalled the loop for 0.2 s, and the arrivals took a second more. A step now orders 256
  reads. All 12 scheduling workloads kept their figures, at 100,000 files.
- The look for stragglers grew with the backlog, since a result that waits looks late: from 50 to
  260 ms. It now stops at the 4,096 oldest attempts.

After these, no gap at 20,500 a second was longer than 161 ms. But the leader is then 90 to 100% busy,
and whenever the VM slows by a tenth a backlog builds that takes many seconds to drain. Two longer
runs, of 45 and 35 s, had p99s of 837 and 1,952 ms. Holding the p99 needs perhaps a fifth more
capacity. What is left to try: followers adding the names of tasks and files (6% of the leader),
and merging many workers' reports into one.

## Full size

We expected stalls that would cost the lease, and saw none that did. The longest was 1.4 s, on a
follower, copying 20 million files into fresh memory. It is still there.

`plan` ran on a thread of the leader and took its memory from 2.8 to 6.0 GB. It now runs in a bulk
process, which maps the task lists for itself, and the leader stays at 2.9 GB. The machine needs as
much as before.

Cost does grow with size: saturated, 16,138 a second with 20 million files and 21,826 with 2 million.
The likely cause is again cold memory, in columns ten times as long and names mapped in small
pages. That was not confirmed.
