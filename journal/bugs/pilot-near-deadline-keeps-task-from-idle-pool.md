# A pilot near its deadline keeps a task from an idle pool

**Open.** Found by a model tester, on real processes, as a gap in [another fix](task-waits-while-another-pool-idles.md). 0.4.0 has it too.

**How it showed.** A task of a second had not run after 60 s, and had used 120 attempts' numbers, while another pool was idle.

**Cause.** The first pool counted as having a free slot, though that pilot had too little time for the task. So it went first, and put the task behind a long one.

**Tried,** so that the tester's script holds, also with `--control`. All pools fill their free slots before any has a task wait on a busy worker.

**Cost.** With several pools, one that has idle workers is looked at twice in a step. Its speed was not measured.

**Why it is not in.** It came too late for a tester to try it, and for all the trials. [The figures so far](retries-all-on-one-host.md) show no harm.

**Test.** `test_a_worker_that_cannot_take_a_task_does_not_keep_it_from_an_idle_pool`, which is expected to fail.
