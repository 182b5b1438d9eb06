# The kinds of forecast error, and how much of it is chance

## The problem

The [replay](one-forecast.md) was within 10% for nearly all long campaigns of the named workloads, but for four in five on random
sites, and for about half of the short ones. It was not known how much better any forecast could be.

The work was done on saved scenes: each look of a simulation was stored with the real end, so that a change to the replay could be
judged in a minute. Sites 500 to 589 and seed 78 were used for that. docs/reference/performance.md has fresh ones.

## A second design: the real scheduler, run forward

`bench/alternatives/forward_scheduler.py` forks the whole simulation at each look, draws again what is hidden from a scheduler, and
takes the median of a few ends. It cannot disagree with the scheduler, and it knows the true spread of run times. On 392a67a:

| Forecasts within 10% | The old replay, 12 looks | Run forward, 2 or 3 looks |
| --- | --- | --- |
| requests of `interrupted` and `latecomers` | 81% | 93% |
| sites 500 to 523, over a day | 88% | 91% |
| sites 500 to 523, shorter | 67% | 76% |

Its looks are early ones, which are the hardest, and its medians are of only three or five draws. So it understates the best that is possible. Still,
**even the real scheduler misses**: 7 of 68, 7 of 60 and 18 of 57 campaigns at some look. A request of three hours ends with one task,
which may fail or be slow. And in a tight buffer the scheduler is chaotic: one group's end was 162% off.

It lost on cost. One draw is one simulation of all that is left, which takes Helix in full over 20 CPU-minutes and 7 GB. A leader
cannot safely fork. A coarse copy would be cheaper, but merging tasks does not merge their strays, and a request would vanish in the grain. That was not built.

## The kinds

Each miss was put beside the real history, campaign by campaign. Gains are from turning one thing off, or on, with the same scenes.

| Kind | Cause | Change | Gain |
| --- | --- | --- | --- |
| Slot-bound campaigns, late | A step of 7 hours staged 40% of the buffer, so the backlog's gate starved and flooded the slots by turns | Finer steps while a backlog steers | `busy`: 12.6% to 0.7% |
| Requests, either way | A visit staged its bytes evenly, and a request was given the drive that was reading its own last file | Visits are timed file by file, and the least useful one gives way | `latecomers`: the last read is now 0.3% off on average, and `request1` went from 29% early to under 10% |
| Requests, early | The tail was one quantile of typical tasks | The median of the last end, from the last tasks' own sizes, starts and chance of failing | mean error at the first look, from the sizes alone: `latecomers` 4.9% to 4.3%, `interrupted` 18% to 16% |
| `plan` for thin selections | Short visits counted as inflow, though all their reads are on order at once | They no longer do | miniature `sparse`: 10% and 6% early to 0% and 1% late |
| A rival without a run time | The forecast was withheld, even with slots to spare | Only if slots set the pace, and the rival has started nothing | see the withheld forecasts below |
| A request whose files lead another's tasks, early | Reading them brings those tasks' other inputs | Sampled from the plan, and added to its visits | mean error of 131 long campaigns, 6.9% to 6.2%; of 139 others, nothing |
| Long tasks, early | They wait for room | Running tasks hold room, and others keep their reserves | mean error of three sets of long campaigns: 6.9% to 6.2%, 5.6% to 5.3%, and one not finished. No more of them are within 10% |
| A crowded campaign, late | The replay tried eight cartridges, found their files shut out, and rested the drives | It goes where least is left out, as the router does | not measured alone |

Timing later visits file by file, and not only the open ones, made no difference on the random sites. It is kept for `plan`, which has no
open visit of the new campaign to start from.

## What failed

- **Correcting by the campaign's own pace**, again. The campaigns that the replay gets most wrong advance very steadily, so this looked
  sure. Sixteen rules, applied only beside joined tasks, had 194 to 213 of 281 long campaigns within 10%, against 222 with none. A campaign that
  rides with a sweep is slow for days and then fast, and the replay knows that where its past does not.
- **Learning how often joined tasks are clogged**, and then letting no campaign read ahead of them. The mean error fell by 0.002, and
  the count within 10% stayed at 208 of 264.
- **Exponential run times** in the fluid. Tasks that start together then end too soon. They now pass through eight phases.
- **Counting as victims only visits too large to be ordered at once.** No gain.
- **Changing the scheduler to fit.** In `interrupted`, the last read comes up to 35% later than replayed, because an urgent visit that lacks room
  for a moment gives up its drive, and its successor queues behind 24 others. With such visits kept, the requests were no quicker on two seeds of three. On 20
  workloads campaigns were 3.4% shorter, and the whole 0.4% longer. It was left as it is.

## A mistake

Whether a campaign was still being read was once asked as "is a byte left?", although the last entry warns that sums of petabytes are not exact. Such replays never
ended. The saved scenes showed it as a slow evaluation.

## On fresh inputs

The old and the new replay, on the same scheduler (6143fb9) and the same simulations:

| | Always within 10% | Forecasts within 10% | Withheld | Largest swing | `plan` within 10% |
| --- | --- | --- | --- | --- | --- |
| seed 8201, over a day | 37 to 38 of 38 | 100% | 0 | 5% to 2% | 5 of 5 |
| seed 8201, shorter | 36 to 44 of 69 | 83% to 81% | 0 | 81% to 14% | 48 to 44 of 69 |
| sites 3000 to 3059, over a day | 181 to 187 of 250 | 86% | 262 to 62 | 108% to 109% | 26 of 42, to 26 of 43 |
| the same, shorter | 96 to 102 of 214 | 73% to 72% | 120 to 33 | 195% to 413% | 88 of 144, to 76 of 145 |

So the named workloads gained, and the random sites hardly did. **`plan` for short requests got worse.** On `latecomers` it was about 5% late,
and is now about 4% early; on `interrupted` the old lateness had offset waits that neither replay knows. The swing of 413% was not traced.

Seed 8201 is not wholly fresh. One request there was 165% late, because the replay waited for the end of another campaign's visit,
which in a tight buffer gives up its drive long before. The replay now cuts such visits short, and that request is 12% off.

## What is left

The largest errors are the scheduler's. On site 529 a favoured campaign with 15 hours of reading takes 360, because its files lead the
tasks of a pass whose stakes are at their limit. The replay gives it what the rules of [steering](steering.md) promise.
