# A new leader lent a task again within the grace of its lease

Found by a model tester, on real processes, with the script `python/lease-lent-again-within-grace.py`.

**How it showed.** As in [lease-lent-again-before-it-lapses](lease-lent-again-before-it-lapses.md), and with `--failover`: the holder reached the new leader more than 3 s after another engine.

**Cause.** A new leader waits only 3 s for missing workers. That is enough where a duplicate merely wastes work.

**Fix.** `Workforce.may_add_attempt` is the one test of whether a campaign may start another attempt. For an external campaign that an earlier leader may have lent from, it says no until the whole grace is over.

**Test.** `tests/core/tasks/test_workforce_failover.py`, `test_a_task_is_not_lent_again_within_the_grace`.

**What failed, and wrong guesses.** Ending the wait once as many workers are back as there were looked free. But a leader that is cut off from its followers can still take in an engine and lend to it, and that engine is in no count. The test has this case. So leases take no such shortcut.

**Cost.** After a failover or a restart, no new lease is given for `worker_grace_s` (15 s). Leases that are out commit as before.
