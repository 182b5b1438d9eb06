# A commit from a worker that had been given up ended the leader

A model tester found it on real processes. A draining worker came back after its grace and committed. The next
`status` was followed by `KeyError: 0`.

**Cause.** The task stayed among those that wait for a lasting worker, and the view of alarms dropped the time that it
needed.

**Fix.** A commit ends a task's rest, and the view writes nothing.

**Test.** `tests/core/test_engine_long_steps.py`,
`test_a_task_that_commits_while_it_waits_for_a_lasting_worker_waits_no_more`. It fails without the fix. The tester's
script now holds, with its trigger and without.

**Cost.** None.

**On the way.** The first two versions of the test passed on the old code: the worker's hello, in the same step as its
commit, tidied the task away.
