# A forecast from measured paces

This replaces [one-forecast](one-forecast.md). The replay's last commit is 2d46436b.

## The problem

The replay imitated one scheduler's rules in 2,330 lines, and could not serve another. It gave no forecast for 92 of 156 campaigns on random sites, since it was known to be early beside tasks with several inputs.
The aim was a forecast for every healthy campaign, with a range that holds nine ends in ten.

## The design

For the drives, the slots and the buffer, a campaign's time is its own work plus what its rivals do meanwhile. The longest of the three counts.
What a rival does meanwhile is the ratio of the two measured paces, and at most all that it has left. That is processor sharing with the weights that the scheduler is seen to give.
A forecast is a few array operations over 64 rivals at most, so it needs no thread, and the code that made that thread rest is gone too. The package has 1,130 lines.

## Results

`bench/forecast.py --sites 5200 5229`, with the old scheduler. The constants were chosen on sites 100 to 115 and on eight named workloads of 20,000 files. A first run showed gross errors on 5202 and 5203, which then joined those.
A higher priority counted 4 times in that run. It now counts 16 times, which moved the tuning sites' figures by up to three points.

| Random sites | over a day: replay | now | shorter: replay | now |
| --- | --- | --- | --- | --- |
| Campaigns never forecast | 29 of 75 | 0 | 63 of 81 | 0 |
| Always within 10% | 40 | 43 | 6 | 6 |
| Forecasts given; of those, within 10% | 347; 92% | 577; 74% | 204; 76% | 895; 41% |
| Largest error | 19% | 174% | 36% | 323% |
| Ends in the range | | 92% | | 95% |
| Median width of the range, over the campaign's length | | 50% | | 144% |
| `plan` within 10% | 3 of 5 | 6 of 15 | 12 of 16 | 24 of 69 |
| `plan`'s range holds the end | | 14 of 15 | | 65 of 69 |

So every campaign has a forecast, and a single forecast is worse. On the named workloads that were used for tuning, 86% of the long campaigns' forecasts were within 10%, with a median error of 1.3%. The replay had 100%, at 200,000 files.
`plan` lost most. In the miniature of `tests/cli/test_plan.py` it was within 5%, and now gives 0.3 to 1.0 of the real time. Only its range holds.
With the new scheduler, on which nothing was tuned, sites 5204 to 5223 gave a forecast for all 100 campaigns, and 95% of the ends lay in their ranges. Within 10% were 75% of the long campaigns' forecasts, and 43% of the short ones'.

## What each change gained

Inputs were recorded once at each look, and each variant was judged on that record in a second.

| Change | Before | After |
| --- | --- | --- |
| Divide by the drives' apparent use, where shared reads make it pass 1; correct by the pace only beside linked tasks | 69% of long forecasts within 10% | 85% |
| Ignore the pace of a campaign with under 10 run times to go | short campaigns' mean error 25% | 21% |
| A much shorter campaign goes first, in place of even shares | 21% | 17% |
| Only the sign of a difference in priority counts | site 5203: requests 100 times too late | errors of up to 131% |
| The range allows for coming last among long campaigns | `plan` outside its range for 2 miniatures of 5 | for none |
| Correct by the pace, up to three times, where linked tasks leave all resources idle | a scattered site's urgent campaign in range 1 time in 8 | 9 in 10 or more. On random sites the mean error rose by 0.3 points |

## What failed

- **Correcting every forecast by the pace.** After a rival ends, the pace is that of a starved campaign. `align` of `overlap` was forecast ten times too late.
- **Sixteen times the share for each step of priority,** compounded, as the new scheduler's rules say. Both schedulers serve requests beside a production of any priority.
- **The square of the ratio of lengths for all campaigns.** It suits requests, but put Helix's `skim` at a quarter of its time.

## Mistakes

- A redone step commits its input again, so its committed input can pass its input. The negative rest made `status` raise an error. The trials of productions found that, 20 minutes after it was on main.
- A NumPy float reached the JSON encoder. A test of dispatch found that.

## What stands in the way

Campaigns of some hours end a third later than forecast at the median. Stragglers and failures among their last tasks cause that, and the model has no term for either.
`plan` is within 5% in two miniatures of six. Over three seeds it gives 0.90 to 1.03 of the real time for `helix`, 0.83 to 0.90 for `scattered`, 0.82 to 0.98 for `busy`, and 0.72 to 0.76 for `urgent`.
The real time of `helix`'s last campaign itself varies by a tenth with the seed. Why `urgent` takes 1.6 times its own reads was not traced.

## Holding it to the old tests

The tests' old bounds were put back, and the model was changed until they held. The last column is the mean error of long and short campaigns' forecasts on about 14 sites from 100, which were used for tuning.

| Change | Scene | Before | After | Random sites |
| --- | --- | --- | --- | --- |
| A sweep reads what others need on its cartridges, unless it outranks them | `plan` for `helix` and `scattered`, over the real time | 0.38, 0.32 | 0.90, 0.83 | 8.8%, 20.6% |
| A share rises as the work runs out: a rival that would do the part `d` does `1 - sqrt(1 - d)` | the smaller of two campaigns on a full pool | 21% late | 2% | 7.9%, 19.9% |
| Running tasks hold 75% of the buffer, not 80% | long tasks that fill it | 12% early | 8% | 8.1%, 19.9% |
| The drives' real speed counts after four mounts a drive, not two | an urgent campaign's first forecast | 7% early | 3% late | not measured |
| A mounted cartridge costs no mount | a request at the end of one | 7% late | under 5% | not measured |
| A request waits for the first slot of a full pool | slots held for 3,000 s: the median error | 50% | under 25% | not measured |

With the first change, the range no longer has to allow for coming last. The median range of a short campaign narrowed from 1.43 to 1.20 of its length, and 94% of the ends still lay in it.
A range can still be three times as long as a request. On the random sites, the real time left of a campaign with no pace is 0.55 to 3 times the forecast, nine times in ten.
