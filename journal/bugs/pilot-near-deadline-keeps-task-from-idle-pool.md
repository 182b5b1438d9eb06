# A pilot near its deadline kept a task from an idle pool

Found by a model tester, on real processes, as a gap in [another fix](task-waits-while-another-pool-idles.md). 0.4.0 has it too.

**How it showed.** A task of a second had not run after 60 s, and had used 120 attempts' numbers, while another pool was idle.

**Cause.** The first pool counted as having a free slot, though that pilot had too little time for the task. So it went first, and put the task behind a long one.

**Fix.** All pools fill their free slots before any has a task wait on a busy worker.

**Cost.** With several pools, one that has idle workers is looked at twice in a step. Its speed was not measured.
With this fix, and cures for [probes](busy-neighbour-lets-bad-hosts-cancel-a-map.md) and [retries](retries-all-on-one-host.md) that were later dropped, `helix`, `urgent`, `stalled`, `slow`, `hold`, `aside` and the ten hard workloads gave the manual's figures on seed 9601.

**Test.** `test_a_worker_that_cannot_take_a_task_does_not_keep_it_from_an_idle_pool`.
