# A program that the worker may not read committed a cut output after a TERM

**Found** by a model tester. Under a worker that is not root, a program of mode 0711 took the signal by `sigwait`, and committed 2 of 100 events.

**Cause.** Linux keeps such a process's system call, memory and descriptors from its tracer, which took the refusal for its death.

**Fix.** `ptrace` gives the call. A signal whose sender cannot be read is from outside, unless the command has sent one. With a `signalfd`, pending signals are read at each call. Each child of such a shell counts as a stage.

**Test.** `tests/worker/test_tracer_closed.py`. A first version missed an outside signal after one of the command's own, since that stayed due.

**Left.** Such a stage before `| head` fails, since nothing shows whether it was writing a file. A blocking read of its `signalfd` goes unseen, and its cut `writev` cannot be finished.
