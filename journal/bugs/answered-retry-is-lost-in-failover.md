# A `retry` that had been answered was lost in a failover

Found by a model tester, on real processes, with the script `hunches/answered-retry-is-lost-in-failover.py`.

**How it showed.** `retry` said "2 tasks will run again", the leader was killed 5 s later, and they never ran. It took tasks that had had their later sweep and had to wait for room, and a leader that still awaited its workers.

**Cause.** The wish was only in `Entrance.retried`. For the next leader, the scheduler granted the campaign another later sweep, and even that was recorded only by a review that does not run while workers are awaited.

**Fix.** The wish itself is recorded, in the command's own batch: the waiting tasks get the flag `RETRIED`, which any change of their state clears. `Entrance` reads the flags when a term begins, and when a campaign gets its claims back. The stand-in sweep is gone. It had also run deferred tasks that nobody had retried.

**Test.** `tests/core/campaigns/test_controls_failover.py`, `test_a_retry_that_waits_for_room_outlasts_a_leader_that_awaited_workers` and `test_a_retry_that_waits_for_room_gives_no_sweep_to_other_tasks`.

**What failed, and wrong guesses.** Recording the stand-in sweep at once would have cured this script, and not [failover-puts-retry-off-to-the-end](failover-puts-retry-off-to-the-end.md). All 16 bits of a task's flags were taken. `RETRIED` shares one with `REPLACEABLE`, whose comment says that it has no effect. One check did read it over a whole column, and now leaves retried tasks out.

**Cost.** One more record for a `retry` that must wait, and a new meaning of a stored flag (format 3). A wish that 0.4.0 has lost cannot be recovered: give `retry` again.
