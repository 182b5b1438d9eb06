# A program that called exec from a thread hung for ever

**Found** by a model tester. `apptainer exec --contain` hung in 7 of 8 tasks, and a launcher in Go in 1 of 24. The new program stood in a tracing stop, and its keeper spun. 0.2.0 ran them: it did not ask for a stop at an exec.

**Cause.** A keeper looks at stops without collecting them. A thread that execs takes its process's id, and Linux then refuses every request until the tracer has collected that stop.
The refusal passed for that of a killed process, so the keeper saw the same stop again and again.

**Fix.** The tracer collects the stop of an exec. Three siblings were found by reading:

- The thread's former id stayed among the living, so a stranger that got it later could have signalled the command unnoticed.
- A process with a `signalfd` was stepped on after another thread's exec, or an `execveat`, and no longer after an exec that failed. Stepping now ends when an exec has succeeded.
- If a parent was killed as it forked, the question about its child failed unnoticed, and 0 joined the living. That is the sender of every signal from outside a container.

**Test.** `test_any_thread_may_start_another_program` in `tests/worker/test_endings.py` and the first two in `tests/worker/test_tracer.py` failed before the fix.

**Rerun.** The tester's script holds, and so does its control. So did 3,000 execs of a C program whose other threads fork, start threads, take signals and exec at the same time.

**Cost.** Two more system calls of the keeper for each exec.

**On the way.** Collecting every stop would be wrong: an exec can replace the first thread's stop between the look and the wait. The other requests whose failure is ignored fail only for a thread that has been killed or replaced, and that is reported next.
