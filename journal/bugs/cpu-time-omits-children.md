# A task's CPU time omitted children that nobody awaited

The time was the shepherd's `RUSAGE_CHILDREN`. Linux adds a child's time to its parent only in `wait`, so under a process that ignores `SIGCHLD` it was added to nobody's.

A traced process stays a zombie until its tracer has seen it, whatever its parent does, and a zombie's CPU clock can still be read. So the tracer now adds up each process's own clock, at its end or at the end of the call.
That is one system call for each process. With `trace_processes = false` nothing sees such a child, and the old count stays.
