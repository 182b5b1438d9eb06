# After a failover, retried tasks waited for all the campaign's others to end

Found by a model tester, on real processes, with the script `hunches/failover-puts-retry-off-to-the-end.py`.

**How it showed.** `retry` said that two tasks must wait for room. The leader was restarted. When the room came, they stayed deferred beside one long task.

**Cause.** The next leader knew only of a later sweep, which begins when no task is open. A `suspend` and `resume` forgot the wish in the same way.

**Fix.** As in [answered-retry-is-lost-in-failover](answered-retry-is-lost-in-failover.md). If only such tasks are left, `why` says that they wait for room.

**Test.** `tests/core/campaigns/test_controls_failover.py`, `test_retried_tasks_run_when_room_comes_and_not_after_all_others`.

**What failed, and wrong guesses.** The test's first buffer had room for one file too many, so the tasks did not wait at all.

**Cost.** None beyond that entry's.
