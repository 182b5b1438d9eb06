# A task that bad hosts end with a temporary code is slow to reach a good one

**Open** while the good host is busy. Found by a model tester, on real processes: with three hosts that exit with 75 and one good one, 21 of 24 tasks of a second had run after 140 s.

**Cause.** After a setback a task avoided only its last host, and its pause grew. One pool whose three workers each miss another storage node is as slow, for the same reason.

**Tried.** Counting the code against a host where the campaign has never succeeded gave 22 of 24, probably since a host's bar is over before the task's pause. It was taken out.

**Fix.** A task avoids the last 16 hosts that set it back, but never all. The script's tasks end in 15 s. Each `Dispatcher.rebalance` still lets a waiting retry go anywhere, so that none waits for ever.
In virtual time, 24 tasks on five hosts of four slots, one of them good, take 363 s and up to 9 tries, where they took 1,418 s and 20.

**Test.** `test_a_temporary_code_on_bad_hosts_soon_brings_a_task_to_the_sound_one` has both cases. Its first form was landed as an expected failure, though it passed: the tasks came from tape one by one.
