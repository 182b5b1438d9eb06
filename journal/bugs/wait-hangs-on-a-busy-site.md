# `wait` goes on behind held tasks, beside a barred sharer on a busy site

**Open.** Found by a model tester, on real processes. Held tasks stop a campaign, and it bars another that reads the same files. While any third campaign works, the first is not `held`. Both have alarms.

**Tried.** At first a barred sharer counted as unable to read, on any site. `wait` then ended early on 2 of some 300 random sites, since a bar lapses when a third campaign frees room: see [the design](../whom-a-campaign-waits-for.md).
An early end gives `results(partial=True)` too few results, which is worse than a wait with an alarm. A cure needs the budgets as they will be once the others have ended.

`test_a_wait_behind_held_tasks_ends_beside_a_barred_sharer_on_a_busy_site` is expected to fail.
