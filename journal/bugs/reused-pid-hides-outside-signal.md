# A stranger's TERM passed for the command's own, if its sender had the id of an ended process

**Found.** By a model tester. A script trapped that TERM, and half an output committed.

**Cause.** The tracer trusted the ids of the last 1,024 ended processes for any length of time.

**Fix.** An ended sender is trusted for a second, and after that only if [such a signal is
due](sigwait-without-info.md) from the command.

**Test.** `tests/worker/test_wrong_bytes.py`,
`test_the_id_of_a_process_that_ended_long_ago_may_be_a_strangers`. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** None.

**On the way.** A time limit alone would blame the outside for a command's own signal that stayed
blocked for long, or for one that a parent's death sends.
