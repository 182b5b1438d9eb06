# A cut-off output committed if a helper that was to die with its parent was killed from outside

**Found.** By a model tester, on real processes: `exec cat <(setpriv --pdeathsig KILL producer) > out`, with `kill -9` for the producer. 4 to 9 of 12 attempts committed half an output.
With `--no-require-ptrace`, 11 of 40 did.

**Cause.** The death of such a helper was excused if it had another parent when the keeper looked. But a parent that reads its pipe to the end, and exits with 0, can be gone by then.
The tracer did not stop an exit with 0, so the order of the two ends was lost.

Reading found a second way. A traced helper that had taken its request back was still excused, however long after its parent it was killed.

**Fix.** The tracer stops every exit. When a process is about to exit, or the command signals it, each of its helpers that has begun to end already loses the excuse. Linux sets
`PF_EXITING` before it closes a process's files, so a parent cannot have seen the end of a pipe sooner. The seccomp watch does the same. A later request replaces an earlier one.

**Tests.** In `tests/worker/test_endings.py`, one pauses the keeper while both processes end, one gives the tracer the two ends in each order, and one has a helper that unties itself.
Each failed before the fix. Without ptrace, the first failed only now and then, since the keeper then races the parent's exit.

**Rerun.** The tester's script holds, twice, and so do its control and its case with threads. With `--no-require-ptrace` it committed no cut-off output. Helpers that die with their
parent, alone or in a chain, still commit.

**Cost.** One more stop for each traced process. On a busy machine, a loop of 2,000 `/bin/true` took 10 to 11 s, against 7 to 8. A helper that is already dying with
[the thread that made it](helper-dies-with-its-thread.md) is no longer excused by luck.

**Fixed.** Dying with a parent [is no excuse any more](../statuses-alone.md).

**Until then it was open.** The keeper does not hear in advance of a parent that ends by the bare `exit` call of its last thread, or, without ptrace, by PIPE. A cut-off output then commits, if the parent is gone before the keeper looks.
`so_it_does_if_that_parent_ends_unannounced` pauses the keeper for that, and is expected to fail. No fix was tried.

**No bug.** `unshare -Urpf --kill-child sh -c 'sleep 600 & true'` fails its attempt where processes are traced. The kernel kills the job as its PID namespace ends, so it is cut off, and with no
namespace it would fail the attempt by staying. The manual says so, and a test holds it.
