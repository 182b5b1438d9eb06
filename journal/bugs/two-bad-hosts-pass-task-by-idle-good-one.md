# Two bad hosts passed a task to and fro while the good one was idle

Found by a model tester, on real processes. 0.4.0 has it too.

**How it showed.** One host exited with 1, and one with a temporary code. After 100 s a task of a second had had eight tries, and none on the good host.

**Cause.** After a setback the task kept off only the hosts of its setbacks, and after a failure only that one host. So each sent it to the other.

**Fix.** Once a task has had a setback, the hosts of its failures join the same list, and it keeps off them all after either.

**Wrong guess.** That only a failure which pauses the task needed this. The script still showed the bug in two runs of three, since a barred host's failure is forgiven at once. With both ways mended it held in four of four.

**Test.** `test_a_task_does_not_go_between_a_failing_host_and_a_temporary_code`. It has only the first way. The second is shown by the tester's script alone.
