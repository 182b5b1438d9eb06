# `wait` went on behind held tasks, beside a barred sharer on a busy site

Found by a model tester, on real processes. Held tasks stop a campaign, and it bars another that reads the same files. While any third campaign worked, the first was not `held`. Both had alarms.

**Cause.** A bar was trusted only on a site at rest, since it can lapse when a third campaign frees room.

**Fix.** It is also trusted if it would stand in an otherwise empty buffer: the held tasks alone put the campaign over its hard limit, and the shared files would not fit in all that they leave. The script holds, also with `--control`.

**Test.** `tests/core/views/test_awaited.py`: `a_wait_behind_held_tasks_ends_beside_a_barred_sharer_on_a_busy_site`.

## What failed

- Trusting every bar ended `wait` early on 2 of some 300 random sites: see [the design](../whom-a-campaign-waits-for.md).
- Trusting such a lasting bar for tasks with several inputs too did so on 1 of 350 (seed 2088). Half-read tasks have ways past a bar. So both campaigns must have one input a task.

## What was left

[A recorded hold](../blocks.md) has since ended this, and the test below passes.

On 4 of those 350 sites, a campaign became `held` only when the production had ended, and had not advanced meanwhile. They had tasks with several inputs, or room that several sick campaigns kept together.
Whether such a campaign will advance depends on the budgets to come, and an early end gives `results(partial=True)` too few results. `a_wait_behind_held_pairs_ends_beside_a_barred_sharer_on_a_busy_site` is expected to fail.

The script's `--step` showed that in three runs of four. The budgets count what a campaign and its `with_raw` step both keep twice, up to the room in use. So beside a production it stops at 18 or 19 kB of 60, where alone it would go on to 21. `held` would be early there.
