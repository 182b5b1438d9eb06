# `pause` and `amend` missed the attempts that waited on a worker between two links

A model tester found it on real processes. They started 8 s after the worker was back, with the old command or in a
paused campaign.

**Cause.** Waiting attempts were taken back once, and only from workers with a connection. So too for new settings, a
drained host and a tripped breaker.

**Fix.** At each hello, all of the worker's attempts that have not started are taken back. A new leader cannot tell
which were missed, and new settings have no floor to go by.

**Test.** `tests/core/buffer/test_copies_cap.py`,
`test_attempts_that_wait_on_a_worker_between_two_links_are_taken_back`. It fails without the fix. The tester's script
now holds, with its trigger and without.

**Cost.** After a failover, waiting attempts are assigned again. One that gets a slot before the worker is back still
starts.
