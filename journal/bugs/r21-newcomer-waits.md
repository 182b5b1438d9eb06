# An urgent newcomer waits for most of an older campaign whose half-read tasks keep the buffer full

It was in the project's own records ([fresh-sites](../fresh-sites.md)), with no test. A model reproduced it on the real core in virtual time, and not on real processes. The case below is cured, and two narrower ones are not.

**How it showed.** An older campaign has 400 tasks of three files, scattered over 30 cartridges, in a buffer of 60 files. A newcomer of priority 100 has 20 tasks of two files, and shares none. Alone it takes 450 s. Beside the other it took 7,655 s, by when 372 of the 400 were done. Nothing stopped: the drives read all the time.

**Cause.** We had put it down to one rule, and to shared files. There are two rules, and it needs no sharing.

- No drive may come upon a new task while any task is due (`Course.may_lead`), and the older campaign always has one.
- A reserve is kept out of the free room, but not out of what the guard grants for early reads. The newcomer's tasks come last in the fixed order, so all its reads are early.

**Fix.** `recall/overtaking.py`. A campaign is kept out if it has had nothing under way while a quarter of the buffer was booked, and a lighter one with joined tasks is being served. A batch of its tasks then starts ahead of those that are due, and the others leave it the guard's headroom for its next task.
It differs from the overtaking that was [taken out](../steering.md#overtaking-built-landed-and-taken-out) in two ways. It waits for evidence, so most sites never see it. And what the batch would leave on disk is counted first: that must be nothing, or keep stakes under half their limit.
It only books room, within the budgets and the guard's sure headroom. The guard, the buffer and the rescue of the first task are unchanged.

| Seconds until the newcomer ends | before | within its reserve | or an eighth of the buffer | **or a quarter** |
| --- | --- | --- | --- | --- |
| the case above | 7,656 | 3,168 | 616 | 616 |
| 100 tasks | 7,898 | 9,640 | 5,773 | 2,707 |
| a buffer of 24 files | 7,657 | 2,724 | 2,724 | 598 |
| the older campaign's end, in the case above | 9,243 | 9,766 | 9,106 | 9,369 |

The reserve alone, which we had expected to do, is a trickle that pays a mount for four files. Without keeping headroom, tasks of five files beside tasks of two took 4,281 s and not 948, since the smaller took each bit of room first. Keeping free room as well changed nothing, and was left out.

**Random sites.** 238 of `bench/sites.py`: most of 2300 to 2399, most of the fresh 7000 to 7132, and eleven picked ones. Nothing was tuned on them. 168 have two campaigns with joined tasks and were run. It fired on 20, which were then run without it too.

- Their days are 0.991 to 1.006 times what they were, with no violation.
- Six have a campaign that ends over a day sooner: by 7.7, 7.6, 3.0, 2.9, 2.5 and 1.1 days.
- On 2306, where one request gains 7.7 days, another loses 5.7 and a third 1.1. That was not traced. Elsewhere no campaign loses over 0.54 days.
- 7049, 7082 and 7088 did not end within 240 CPU-seconds on a crowded machine, with it or without. It had not fired on them. They were not followed up.

On 125 small sites made for it, half with failovers, pauses and suspensions, all finished and it fired on 55. There newcomers took 0.82 of their time (geometric mean; 0.09 to 1.56), and the whole site 0.99 (0.82 to 1.06).

**Trials.** 142 fresh seeds from 9,100,000 with `joins late strays` pass, but none made it fire. With the wait set to nothing, it fired on 18 of 170 from 9,200,000, and all pass.

**`bench/schedule.py`, seed 1.** "Before" is 0026f74 throughout this entry, and "after" is that with this change alone. All 22 meet their targets. The ten of `--hard`, `joined` and `scattered` ran before and after, with the same days and mounts. The other ten have no joined task, so none of this code runs in them, and they ran only before.

| | days, and other targets |
| --- | --- |
| before and after | `joined` 67.26; `scattered` 71.70 |
| `--hard`, before and after | `trickle` 40.27; `nights` 41.22; `outranked` 40.31, its `reco` 29.88; `dominoes` 43.33, its `reco` 30.40; `conditions`' `reco` 26.40; `overlap`'s `reco` 16.29; `interrupted` 15.43; `latepass` 26.30, its `reco` 16.51; `latecomers` 40.81, mean end 15.43; `survey` 40.23 |
| only before | `helix` 67.30; `tight` 67.30; `late` 83.76; `sparse` efficiency 0.9905; `busy` efficiency 0.974; `urgent` 68.04, its `skim` 19.22; `stalled` 67.34; `slow` 68.05; `hold` 77.56, its `survey` 35.61; `aside` 76.84, its `reco` 66.88 |

**On real processes.** A model tester then showed that an urgent newcomer still waited beside a *critical* campaign, which outweighs a level of priority: it committed 13 tasks to the other's 159.
So a higher priority now overtakes too. That script holds, with its trigger and without. On five such sites in virtual time, the newcomer ended at 0.43, 0.61, 0.69, 0.85 and 1.13 of its earlier time.

**Open.** A newcomer still waits if its batch would leave too much on disk, as when it shares many files with the older campaign's joined tasks (sites 2196 and 2306), or if one task needs over half of the room that stakes and sick campaigns leave. Starting the older campaign's tasks on the shared files might cure the first, and was not tried.
For the second, the older campaign would have to drain almost wholly on an estimate, which we did not risk.

**The other half.** Half-read tasks once filled 95% of the buffer on site 2382, so that one ran at a time. That site ends in 28.4 days. Site 2338 ends in 33.2, in about 200 CPU-seconds. Overtaking fires on neither.

**Test.** `tests/core/recall/test_overtaking.py`. Eight cases failed without the fix. Two are expected to fail: one with tasks of 35 files, and one that shares 80 files with a chain, and ends after 358 of its 399 tasks.
