# What a commit costs the leader

At 20,500 commits a second the leader of 0.4.0 was saturated, with a p99 wait of 1.2 to 3.3 s against 0.4 to 0.6 in 0.3.0,
and [the cause was open](sealing.md#the-commit-rate). The aim was to beat 0.3.0 in both CPU and p99. **Both were missed.**
The leader's own work fell by a quarter, to 4% above that of 0.3.0, and the p99 to between 0.46 and 0.68 s.

## A measure that repeats

A real leader's cores say little. Its pacing fills most of a core at any high rate, and past one core the cost shows only as a backlog.
`bench/leader_cost.py` runs the real `Leader` against the players of `bench/coordinators.py` in virtual time, with no sockets and no log,
and counts the leader's CPU alone. It prints a digest of every byte that the leader sends or logs.

On a shared VM, two cores differed by 15% at the same moment, and there were no hardware counters. So the variants took turns of
0.4 virtual seconds on one core. Differences under 2% are noise even so. The players flush the leader's caches between its turns,
which a real leader is spared.

## Each change

µs a commit, with 1,000 workers, 200,000 slots and two relays. Each column is one such trial, and each row includes those above it.

| | first | second | third | fourth |
| --- | --- | --- | --- | --- |
| 0.3.0 | 23.6 | 25.4 | 25.5 | 26.7 |
| 0.4.0 before | **32.7** | | | **36.6** |
| prefetching, put back | 29.6 | | | |
| a group's and an owner's counts are fields of objects, not entries of `Counter`s; a worker's new attempts are booked together | 27.2 | | | |
| far tasks are packed as they come; a relay's frames are cut as they fill | 26.9 | | | |
| up to 128 arrivals are paired with their readers without arrays | 26.9 | | | |
| the look for stragglers filters before it computes | 25.4 | 28.0 | | |
| a flood of arrivals is queued once a step, with arrays | | 26.9 | | |
| less work for each read and each `Assign` | | 26.9 | 27.3 | |
| no tuple for each run time | | | 26.7 | |
| staged copies' entries are prefetched | | | **26.4** | **27.7** |

So the fall had been 37 to 39%, not the 17% that the cores showed, and it had several causes. A third was the prefetching, which
[had been dropped](node-transfers.md#the-modules-for-the-leaders-memory) on the strength of the cores. A quarter went with the books of fair shares.

Every change but the flood kept the digest. After a step with 128 arrivals, those of the next half second wait for the next step, so
their tasks count as ready from then, and are handed out in longer runs. No task could have started before that step. The digests of the seeded
trials stayed as they were (120 seeds for the first changes, 300 for the rest). With a flood set to one file and 30 s, 400 trials broke no rule.

## What gained nothing

| guess | result |
| --- | --- |
| A step needs the same blocks of names as the last, so keep them | Only 37% of 135 blocks recur. A step's names took 1,010 µs against 840. Removed |
| The sweeping allocator leads short-lived objects through all memory, so reuse young blocks at once | 28.0 to 28.9 against 28.3, for windows of 32 KiB to 2 MiB: `bench/alternatives/warm_blocks.patch` |
| The allocator prefetches too late, so look one run ahead | 29.0 against 28.6, and 28.7 with the last |
| `TaskQueue` has too many fields for the interpreter's quick path, so give it slots | 28.4 against 28.6 |
| Ready tasks go cold as tuples, so unpack 1,024 and not 16,384 | 27.5 against 27.7 |
| With 14 relays, judge 32 or 64 messages at once and not 16 | 27.2 and 26.8 against 26.8 |

Hiding `Run` from the garbage collector did gain 4% (26.6 against 27.7). It was left out: a deposed leader's catalog is freed by the
collector, and one forgotten cycle through a `Run` would keep it for good.

## The wait is mostly appends

A trace of a leader on a quiet VM had appends of 23 ms in a second in which its loop was 83% busy, and of 160 to 190 ms at 94 to 99%, with little backlog.
With a pause of 10 ms in each turn of the loop, an append took 280 ms: it needs some 27 turns, and each held a slice of news.
Now a slice that leaves a backlog gives an append in flight eight turns, or 1 ms if that is less. And the step that an append makes
puts off the one that was due, where there had been 30 to 39 steps a second for a period of 40 ms. Neither change was measured alone.

## Where it ended

[performance.md](../docs/reference/performance.md#commits) has the last three runs of each release. An earlier set, on a slower VM, lacked the last two rows
of the table and the changes for appends. Two of its three runs of 0.4.0 were being traced.

| | commits a second | p99 wait, ms | leader's cores |
| --- | --- | --- | --- |
| 0.3.0 | 20,618; 19,622; 20,174 | 1,155; 1,106; 803 | 0.99; 1.00; 0.94 |
| 0.4.0 | 20,465; **18,489; 18,929** | 522; **2,677**; 1,196 | 0.96; 1.04; 1.00 |

A real leader still takes 13% more CPU than in 0.3.0, and the measure above explains 4. The likely rest is the number of relays. 0.3.0 had two.
Now each coordinator [starts up to six processes](herds.md) while workers queue for handshakes, and keeps them, and each sends and gets
its own frames. One run with 1,000 workers counted 18 relays. 14 relays cost 3.5% in the measure above (26.8 against 25.9), before any socket or TLS. That was found last, and its cost to a real leader was not measured.
The next things to try are to let surplus relays go once the handshakes are over, and to have the leader tell relays and storage nodes how long to gather.

The simulator shares this path. Helix with 2 million files took 140 CPU-seconds against 162, side by side on one core, so Helix in full
still misses ten minutes. `monday` took 252, 280 and 284 CPU-seconds along the way, and 265 before, each at another load: no gain is shown.
A quarter of its time is in choosing reads, and little in work for each task. Both printed the same summaries as before.
