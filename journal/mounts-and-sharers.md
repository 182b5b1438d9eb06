# Wasted mounts, and how far a sharer may go

This follows [fresh-sites](fresh-sites.md), and uses its words. The aim was to halve the 21 misses of sites 2200 to 2399. **It was not reached.**

The daily lines gained one column: the visits begun, by campaign and by whether they were whole, narrow or for debts, and the visits cut short. That column showed most causes.

## Kept

| What the lines showed | Change | Gain |
| --- | --- | --- |
| After each new plan an eighth of the buffer was owed, all over the archive. The plan weighed its stakes before it had started the tasks under way, so all their inputs counted, and relief set in | Start those tasks first | 2212: 1.038 to 1.007, with 2,467 mounts before. Starting only the complete ones gives the same there |
| A short campaign with a pool of its own was hurried on the shared pool, and then left its own idle | "Short first" only among campaigns with the same pools | 2207: 1.038 to 1.003 |
| Up to 600 cuts a day. A resting visit gave its drive to one that rested at once too | The successor must pay debts, or have an eighth of the buffer to book | Eight misses: mean 1.061 to 1.052. 2312: 1.056 to 1.008; 2233: 1.049 to 1.070. The kept form also asks that tasks may start |
| On `picks`, the last cartridges of `calib` took half a day. Its visit waited for a drive, and an errand takes a waiting visit's place first | Only the least worthy visit is spare, and a visit that is cut short among requests gives back its reads | Seed 21: 2.82 to 2.29 days, with the same waits |

Site 2382 went from 28.46 to 24.53 days. We credited the shortlist below, and were wrong: the gain stays without it.

The first change took `test_arrivals_abandon_no_task_that_is_half_read` from 7,430 to 7,545 s, past its 7,500, and the third brought it to 7,481. That is chance:
with arrivals 320 s apart the old code fails, and at 280 s the new.

## Failed

| Attempt | Result |
| --- | --- |
| Rank the best quarter of relief again by itself, so that a batch lies on few cartridges (30f48a6a) | Two misses fewer. 2202: 1.112 to 1.020; site 1: 25.4 to 22.0 days; but 2205: 0.904 to 0.986, and **2338 clogged for good**. Taken out |
| The same, only while a quarter of the buffer is free of stakes | 2338 clogs still. At half it did not in its first 12 days, but 2205 took 39.7 days against 37.8. Worth a full run |
| Follow the guard's order as soon as stakes are high | 2338 clogs on its first day |
| Let a critical campaign overtake at once, leaving a sixteenth of the buffer as stakes | Cured three of eight misses. But beside a chain that shares its files, the chain took 15,870 s against 10,597. Only a small scene written for a test showed that |
| The same for any heavier campaign under half its reserve | Cured two of eight |
| Stop the open visits of overdrawn long tasks too | Eight misses: 1.061 to 1.062 |

## The result

There are 18 misses in 199 sites, against the release and the model. Only the 60 sites whose lines showed stakes near their limit were run again after the shortlist went.
On 27 fresh sites between 5000 and 5032, those that ended in the time there was, misses went **from 3 to 4** and the mean from 0.9645 to 0.9632. Site 1 went from 23.2 to 25.4 days.
So the causes were real, and a general gain is not shown. Any change moves a crowded site by some per cent either way.

What is left: critical campaigns behind a chain (2247), long tasks that take the room (2270, 2323), mounts for debts (2273, 2287), second reads for a latecomer (2314), and short campaigns that end far sooner than a rival's at a cost of 4% (2359, 2394).

## A sharer of a stalled campaign

It stopped at a third of the buffer. Now it goes on once it has nothing else to read. On `bench/shapes.py newcomer --files 20000`, in days:

| The stalled may hold | The sharer | A newcomer with long tasks | Likewise, starting with half of what is left |
| --- | --- | --- | --- |
| 1/3 | 17.42 | 2.07 | 2.04 |
| 1/2 | 17.39 | 2.17 | 2.04 |
| 5/8 | 17.37 | 2.49 | 2.06 |
| 3/4 | 17.35 | 3.72 | 2.58 |
| 7/8 | 17.34 | 7.48 | 4.73 |

The sharer gains two hours, once, and every newcomer pays for as long as the stall lasts. So the mark is **two thirds**, and not the seven eighths of held inputs.
Starting with half let campaigns that then fell sick take the room of a healthy one's wide tasks, and two tests failed. Starting with a fifth passes, and that newcomer takes 2.17.
Sharers with several inputs a task leave stakes besides. Four tests failed with them, so they stop where they did.

With one task in 20 held, on real processes, the sharer stops at 520 of 1,000. All 27 files in the 30 places are then held tasks' inputs. The last three would buy 60 more tasks, and stop everybody.
