# A paused campaign kept others' attempts waiting on a busy worker

A model tester found it on real processes. Another worker was idle, and the attempt stayed until a long task ended.

**Cause.** Nothing was taken back while any campaign of the pool had a task ready, whether or not it could start.

**Fix.** Only tasks that an idle worker could start count.

**Test.** `tests/core/test_scheduler_isolation.py`,
`test_a_waiting_attempt_moves_to_an_idle_worker_though_another_campaign_is_paused`. It fails without the fix. The
tester's script now holds, with its trigger and without.

**Cost.** None.
