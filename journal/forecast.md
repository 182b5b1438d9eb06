# Forecasting without simulating

This is the first forecast, for the scheduler that followed one fixed plan.
[one-forecast.md](one-forecast.md) replaced it.

## The problem

`carousel plan` has 60 s for 20 million files, and runs on a live leader. A simulation of that size
takes a quarter of an hour or more, and would need the workers' hidden run times besides.

## Options

**Bytes over the drives' speed.** It gives 66.1 days for every full pass of Helix. That is about 1%
early for `helix`, and 32% early for `busy`, where slots set the pace. It cannot say which campaign
ends when, or whether joined tasks fit.

**The real planner, and a fluid model of its pace.** Chosen. The plan gives the true mounts, the
certificate and the refusal. Dealing its mounts to the drives says when each task could start, and
each buffer's worth of that timeline is drawn out if a pool or the buffer is slower. Against
simulation it is within about 3% on nine of twelve sites (`bench/forecast.py`).

## What went wrong

- I first modelled priority as reading the urgent campaign's cartridges first, whole. That put
  `skim` of `urgent` on day 49.9; the simulation ends it on day 16.1, because the scheduler reads
  only the urgent files and comes back for the rest. Modelling that gives 11.6. It is still 28%
  early; the scheduler keeps some drives on the sweep when slots run short, and the model does not.
- Where the buffer sets the pace the model is 11% early (`cramped`), and on a miniature `scattered`
  with files of 400 GB it was 35% early: it packs the buffer perfectly. Modelling waits for room
  properly would be a simulation again. So the forecast says when it is in either of these cases.
- A miniature `sparse` (133 mounts on 24 drives) came out 35% late. It was dropped from the test with
  no cause found, which was a mistake: the test was right. The scheduler takes its last mounts longest
  first, and the model dealt them in the plan's order, so a long one ended alone. With the same rule
  the last read falls where the simulation has it, at 14,611 s instead of 19,606. The case is back,
  2% late.
- The test once let any flagged forecast be 50% early. Each case now has its own bound. That of
  `urgent`, 30%, records the miss above and does not excuse it.
- Both misses were later narrowed with rules that the scheduler has and the model lacked, and no
  fitted constant. While urgent files bring more work than the slots can do, just enough drives go
  on with the sweep for the slots to keep up, half at most: `urgent` went from 28% early to 10% (9%
  and 10% on seeds 71 and 72). A file has its room from when its read is ordered, three reads ahead:
  `cramped` went from 11% to 5%. The test's bound for `urgent` is now 20%; its miniature is 16% early.
- To speed up the planner's sorts I packed each index into its key, expecting a plain sort to be five
  times quicker than `argsort`. On this processor it was no quicker (4.8 s of CPU at 2 million files
  either way). Radix passes of 16 bits gave 4.1 s, with a short cut in the sum for gaps.
- The planner later stopped sorting files within a mount, to make a new leader quicker. The forecast
  had relied on that order, and drifted 1.7% on `helix` with every test passing, because the test's
  inventory happened to be in order of position. It sorts for itself now, and the test shuffles.
