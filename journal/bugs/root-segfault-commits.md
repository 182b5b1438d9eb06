# A ROOT macro that crashes at ROOT's prompt commits half its output

**Open.** Found by a model tester, on real processes. `root -l -b <<E`, with `.x m.C` and `.q`, committed half of its events on a worker with no `gdb`.

**Cause.** ROOT catches the `SEGV`, jumps back to its prompt, and exits with 0. No process dies, and no status tells.

**Tried.** The tracer does see the fault. But `java -version` takes and handles one too, so to fail on each would stop every Java payload.

**Not built.** To fail only if the handler never returns takes a stop at each return from any handler. It is also a guess: a program that probes its memory jumps out of its handler in the same way, and is sound.

**Test.** `test_a_program_that_catches_its_own_crash_fails_the_attempt`, which is expected to fail.
