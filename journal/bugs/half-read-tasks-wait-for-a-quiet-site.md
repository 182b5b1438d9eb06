# Half-read tasks keep each other out until an unrelated production ends

**Open.** The trials of `tests/trials/sick.py` found it, on sites 601 and 635. It was not repeated on real processes.

**How it showed.** Several campaigns shared files, and one's tasks took 12 kB of a buffer of 30. None committed for 9,000 s, while a slow production that shared nothing with them went on. When that was cancelled, they all went on.

**Likely cause.** `Admission._steer` lifts the budgets for a jam only if the whole site is quiet, and the production always has a task running. That is by reading.

**Not tried.** To lift them sooner changes schedules, and needs the comparisons of `docs/performance.md` run again. Such campaigns now [have an alarm](../whom-a-campaign-waits-for.md).

`test_half_read_tasks_do_not_keep_each_other_out_until_a_slow_production_has_ended` is expected to fail.
