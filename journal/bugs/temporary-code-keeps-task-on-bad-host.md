# A task that bad hosts end with a temporary code is slow to reach a good one

**Open** if the good host is busy for longer than the task's pause. Found by a model tester, on real processes: with three hosts that exit with 75 and one good one, 21 of 24 tasks of a second had run after 140 s.

**Cause.** After a setback a task avoided only its last host, and its pause grew. One pool whose three workers each miss another storage node is as slow, for the same reason.

**Tried.** Counting the code against a host where the campaign has never succeeded gave 22 of 24, probably since a host's bar is over before the task's pause. It was taken out.

**Fix.** A task avoids the last 16 hosts that set it back, but never all. The script's tasks end in 15 s. Each `Dispatcher.rebalance` still lets a waiting retry go anywhere, so that none waits for ever.
In virtual time, 24 tasks on five hosts of four slots, one of them good, take 363 s and up to 9 tries, where they took 1,418 s and 20.

**Second fix.** Once its pause is over, a task keeps off those hosts for as long again, but for any on which its campaign has succeeded. With no success anywhere it does not wait. On the same five hosts:

| tasks | the good host needs | before | after |
| --- | --- | --- | --- |
| 24 of 1 s | 6 s | 322 s, up to 9 tries | 35 s, 6 |
| 100 of 10 s | 250 s | 2,304 s, 29 | 470 s, 9 |
| 24 of 3,000 s | 18,000 s | 47,413 s, 35 | 24,913 s, 32 |

On real processes 40 tasks took 41 s, where 32 had run after 102 s.

**Cost.** After an outage of all hosts a task can wait one more pause. Five such scenes took from 3% less to 3% more time.

**Left.** A task returns to a bad host in its two free setbacks, and after that wait. A host that has recovered looks the same until it is tried. To wait without end would leave all tasks to one host after an outage,
and to avoid every host in the free setbacks was tried and undone: a task then waited for a busy host beside two idle ones.

**Test.** `test_a_task_that_bad_hosts_set_back_waits_a_while_for_the_busy_sound_one`, and the one after it. `test_a_temporary_code_on_bad_hosts_soon_brings_a_task_to_the_sound_one` passes with 24 tasks since the wait became [a reservation](../blame-from-evidence.md). Its first form was landed as an expected failure, though it passed: the tasks came from tape one by one.
