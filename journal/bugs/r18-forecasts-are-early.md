# Forecasts can be far too early

It was in the project's own records ([forecast-errors](../forecast-errors.md)). Where the replay is known to be blind, there is now no forecast. Campaigns of a few run times can still be a third early.

## Fixed: no forecast where the replay is blind

A model stored each forecast of some 35 sites from 4100 with the scene that it was made from. Of 2,086 in `status`, 139 were over 25% early, the worst by 83%.
**Every one was of a campaign that was to end before the rest, beside tasks with several inputs that had over a buffer left to read.** The campaign that ends last is bound by the total of the work, whatever the order.

| withhold, beside such tasks | still given | of those, within 10% | over 25% early | earliest |
| --- | --- | --- | --- | --- |
| never | 2,086 | 1,484 | 139 | -83% |
| if they share its unread files | 1,510 | 1,112 | 65 | -45% |
| if it has unread files | 1,132 | 861 | 27 | -42% |
| if they share a tenth of its files, or it is short or lacks room | 902 | 734 | 3 | -27% |
| **if it ends sooner** (chosen) | 819 | 685 | 0 | -24% |

That takes away over half of the good forecasts on these sites, most of which have such tasks. It was judged too dear [before](#failed-saying-unknown-where-it-would-be-wrong), but a finish that is promised wrongly is a wrong answer. The reason still gives the time.
On fresh sites, 5200 to 5229, no campaign of over a day was more than 19% early.

Two more cases are withheld:

- **A run time that is barely known.** On seed 3 of `urgent`, `plan` said 14 hours for 24. With the rivals' run times a fifth longer it says 24. So while most of a campaign's first tasks are running, the scene is also played that way, which doubles the cost meanwhile.
  Seed 1, on which `plan` is right, moves by as much: it was right by luck.
- **A request that needs others' slots.** Requests are not played, and were taken to get slots at once. On four slots with tasks of 3,000 s, one was forecast at 96 s and took 830.

At first a doubtful forecast was withheld even if it was past the deadline. That would have silenced `CarouselForecastPastDeadline`, so such a one is given.

The tests are in `tests/cli/test_plan.py` and `tests/core/forecast/test_forecaster.py`. They ask that no early time is promised. The estimate itself is no better, so the two that ask for an accurate time are still expected to fail.

## What is left

On the fresh sites, campaigns of under 20 run times were up to 36% early. Their ends hang on a few tasks, and even the real scheduler, run forward, misses them. Withholding them all would leave no small campaign a forecast, though three in four are within 10%.
`plan` calls a deadline too close unless it allows for that. `a_campaign_of_a_few_run_times_is_not_forecast_early_if_its_last_task_is_slow` is expected to fail.

## Fixed: the replay steered too soon

Two bounds had been eased with no review. That of `test_arrivals_abandon_no_task_that_is_half_read` is 1.25 again, and holds. The other was the plan for the urgent campaign in
`test_the_forecast_is_near_the_simulation`, eased from 5 to 10%. It was 8.3% early, and that seed was one of the best: seeds 1 to 12 were 24% early on average, and 44% at worst.

The replay and the simulation were printed side by side, every 4,000 s. The scheduler oscillates. The urgent campaign's narrow visits overfill the pool, its riders get a backlog, and so its next visits take whole cartridges, for six hours each.
In the simulation 23 drives of 24 turned at once, and in the replay 16 or none. The scheduler chooses a visit when the one before it has all its reads on order, which was 2,700 s before the mount. The narrow visits that are already chosen
keep the backlog up meanwhile. The replay chose when the drive fell free. It now chooses by the backlogs as they were that much earlier, with the delay worked out from the scheduler's own rule.

| seeds 1 to 12, mean error of `plan` | before | after |
| --- | --- | --- |
| as the leader sees the running campaigns | -24% | -19% |
| given their true run times | -15% | -1% |

So the rest is the run time of a rival that is an hour old. Twenty of its tasks have ended, the estimate is 5% low with a spread of 8%, and the pool is just at its limit, where that decides whether the oscillation starts.
The test's first bound of 5% holds again on its own seed, and fails without the change. On 26 random sites and 14 named workloads nothing else moved: 574 of 867 forecasts on the former were within 10%, against 573.
It costs a list of each step's backlogs.

## Failed: saying "unknown" where it would be wrong

A deadline that only looks met is worse than no forecast. So three rules for withholding one were tried on 874 forecasts of sites 4100 to 4126. Of those, 78 were over 25% early, and 581 within 10%.

| withhold if | of the 78 | of the 581 |
| --- | --- | --- |
| the forecast has slipped by half the time since the last | 19 | 97 |
| another campaign's tasks of several inputs read a tenth of its files | 34 | 118 |
| any campaign has tasks of several inputs | 77 | 462 |

The first was expected to work, and does not: a wrong forecast mostly stays as wrong, look after look, until the campaign's tail. The last finds nearly all, which says where the replay is blind, but would take away four good forecasts in five.
None was kept. The real scheduler, run forward, [misses too](../forecast-errors.md#a-second-design-the-real-scheduler-run-forward).

## Failed: never sooner than the measured pace

Beside tasks with several inputs, some campaigns advance steadily at half the pace of the replay. So dddede19 gave no end sooner than the recent pace allowed, once a campaign had committed for 16 run times, nor later for it than the last campaign's.

| Campaigns of over a day | Forecasts | Within 10% | Over 25% early | Over 25% late |
| --- | --- | --- | --- | --- |
| about 30 sites from 3100, on which it was chosen | 628 | 539 to 542 | 18 to 13 | 16 to 22 |
| 20 fresh sites from 3200 | 590 | 484 to 478 | 23 to 18 | **17 to 36** |

It was taken out. A campaign that is held back for a while and then let go looks the same as one that stays so. And the worst errors, up to 87%, did not move: some come before there is a pace, and others from a tail. On site 529 the last 4% of a campaign take a third of its time.

Some forty variants were judged on saved runs. Scaling by what earlier replays had promised gave 12 early and 17 late on the first set, but 58 late against 17 for short campaigns. Taking the faster of two windows, and only far from the end,
removed the harm and the gain alike. The cure is more likely in the scheduler, which should give an urgent campaign what the replay assumes.
