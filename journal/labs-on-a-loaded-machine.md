# What the checker's labs showed of the new scheduler and data path

Four labs ran to their end, each once, with seed 1. The machine was shared, at a load of 130 to 290 on 32 cores, and its host took up to 40% of the time.
The labs shared seven cores, and their disks' images were in memory. Their coordinators had a higher priority than their other nodes, in `crashes` only from half-way.

**No run lost data, gave a wrong output, passed the cap or deleted a claimed file.** Every run broke a check that depends on time.

| lab | faults | commits | broken |
| --- | --- | --- | --- |
| `crashes` | 20 | 11,801 | `resumes` 37 times, at worst 22 s; `no_repeats` 16; `no_rereads` 2 |
| [`drives`](drives-at-a-failover.md) | 10 | 5,865 | `no_repeats` 9 |
| `aimed` | 17 | 18,199 | `resumes` 3, at worst 15 s; `no_repeats` 10 |
| `partial`, the first seven of its ten faults | 7 | 12,321 | `resumes` once, 5.3 s; `no_repeats` 3; `in_time` 5, with a `submit` of 14 s and a pace of 48% |

| check | evidence |
| --- | --- |
| `resumes` | `crashes` went through 42 terms, and some ended with no fault. In `aimed`, the three misses came in the last two faults, after another lab had started on its cores. Before that, every failover took under 4 s |
| `no_repeats` | In `crashes` and `drives`, 23 of the 25 repeats had both attempts in one term. So those are probably duplicates of late attempts. The other two crossed a failover, and the first attempt won. The repeats of the other labs were not examined |
| `no_rereads` | Both were further copies of the hot file, which tape read only once |
| `in_time` | Not traced. The lab needs over six cores of its own |

The priority that kept the nodes alive took the CPU from the tasks, since each task runs in a session of its own. That lengthened the attempts.
The timed checks need a run on a quiet machine. [`pause`](the-labs-pause.md#with-the-scheduler-of-060) has no verdict, and the other labs did not run.

## Again, on the code of 0.6.0

Four labs ran side by side, with no priorities, at a load of 45 to 80, while the host took about a fifth of the time. The code lacked only [the last change of the scheduler](the-labs-pause.md#the-stalls-cause-and-its-fix).

| lab | commits | broken |
| --- | --- | --- |
| `upgrade`, from 0.5.0 | 4,288 | nothing |
| `crashes` | 13,324 | `resumes` once: 5.8 s, when the leader's disk was full |
| `drives` | 5,236 | `resumes` once: 5.6 s, when the leader was cut off. The drives were busy for 96 to 100% of each failover |

`no_repeats` and `no_rereads` now held in all three, so the earlier repeats probably did come from the load. Whether the two late failovers did too is not shown.
