# A plan with a command of 28 MB cost the leader its term

A model tester found it on real processes. That coordinator answered nobody for 50 s.

**Cause.** Only the client knew the limit of 1 MiB, and placeholders were checked on the event loop.

**Fix.** The leader refuses settings of over 1 MiB, and names of over 4,096 characters in commands, and checks
placeholders on a thread.

**Test.** `tests/coordinator/test_bounds.py`, `test_a_submission_past_a_limit_is_refused` and
`test_commands_cannot_swell_a_campaign`. It fails on e457525. The tester's script now holds, with its trigger and
without.

**Cost.** None.
