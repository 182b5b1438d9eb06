# A task that bad hosts end with a temporary code is slow to reach a good one

**Open.** Found by a model tester, on real processes: with three hosts that exit with 75 and one good one, 21 of 24 tasks of a second had run after 140 s.

**Cause.** After a setback a task avoids only its last host, and its pause grows. One pool whose three workers each miss another storage node is as slow, for the same reason.

**Tried.** Counting the code against a host where the campaign has never succeeded gave 22 of 24, probably since a host's bar is over before the task's pause. It was taken out.
A task would have to remember every host that set it back, without waiting for ever for a busy one. That was not tried.

**Test.** The last in `tests/core/tasks/test_blame.py` is expected to fail.
