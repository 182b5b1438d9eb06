# Sick campaigns that held half of a small buffer stopped a healthy one that shared nothing with them

**Open.** It is fixed but for tasks that have no room beside what the sick hold. A model found it with the random sites of `tests/core/recall/test_budgets.py`: on 13 of seeds 0 to 699 the healthy campaign never ended.

**Causes, and fixes.** Sorting those by who held what, and since when, gave three that could be mended. A fourth came from a test of the first fix.

| cause | fix |
| --- | --- |
| A reserve was a part of half the buffer, and could be less than one task. Others took the rest, and then fell sick. | A reserve grows to the campaign's largest task, if the sick and the other reserves leave room. |
| The guard counts on files that are not joined to leave. A sick campaign's do not, so the healthy one had two tasks half read, and room for neither. | While the next tasks have room beside those files, no early read may take it. The invariant and its proof are unchanged. |
| With the blocked tasks last, all other campaigns had to fit beside the sick, or none went first. | Up to four are then each tried first by themselves. |
| A large campaign whose tasks could not fit kept nearly all the rest as its reserve, from one whose tasks could. | It has no reserve while its mean task is larger than what the sick have left. |

Seven of the 700 still stop (181, 188, 204, 425, 536, 677 and 690), all of which did before. On each, the largest task and its allowance for gaps exceed the room that the others leave. On three it had no room even when it was submitted. These seeds also guided the fixes, and no fresh ones were run.

**What is left.** A task may need the whole cap, and a campaign may fall sick holding its files before another is even submitted. No rule can keep room for every newcomer without letting the others hold nothing, and staged files may not be evicted. Where the task would fit only if the files lay well on the nodes, or the other healthy campaign's reserve was in the way before that fell sick, a better rule may exist. `why` names those that hold the room.

**On the way.** The first reserve rule always covered the largest task. It finished two more of the 700 sites (188 and 677), but a healthy campaign beside one with tasks of 93% of the buffer took nine times as long. The guard's rule first applied only where the worst placement fitted, and so missed seed 151, which it was written for.

**Cost.** A campaign beside one with very large tasks has less room: 1,594 s against 1,070 s beside tasks of two fifths of the buffer. A blocked order may take up to four more searches.

With these fixes, [the scouts](r26-bad-files-fill-the-budget.md) and [the nodes' limit on undelivered outputs](running-attempts-fill-the-area.md), `bench/schedule.py` met 12 of 12 targets and `--hard` 10 of 10, on seed 1. `helix` took 67.3 days, as before. None of 500 fresh trials failed (seeds from 910,000). Those runs came before [the change to waiting attempts](task-with-needs-starves.md). CPU time was not compared, since the machine was loaded.

**Test.** In `tests/core/recall/test_budgets.py`, `a_healthy_campaign_finishes_though_sick_ones_hold_half_the_buffer` and `the_room_for_a_task_that_cannot_run_is_not_kept_from_others`. Five seeds of the first, and two cases of the second, fail without the fixes. `a_newcomer_runs_whose_task_is_larger_than_the_room_that_the_sick_have_left` is expected to fail.
