# A ROOT macro that crashes at ROOT's prompt commits half its output

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

**Fixed** for ROOT, and **open** for other programs. Found by a model tester, on real processes. `root -l -b <<E`, with `.x m.C` and `.q`, committed half of its events on a worker with no `gdb`.

**Cause.** ROOT catches the `SEGV`, jumps back to its prompt, and exits with 0. No process dies, and no status tells.

| rule | outcome |
| --- | --- |
| Any fault fails the attempt | `java -version` takes and handles one |
| A fault whose handler never returns | Not built. A program that probes its memory jumps out in the same way |
| Any fault of `root.exe` | Not built. A JVM that a macro starts takes one, as `strace` shows |
| ROOT's line `*** Break ***` | Not built. `gErrorIgnoreLevel` hides it |
| **A fault of `root.exe` that enters a handler in `libCore.so`, and then an exit with 0** | Below |

**Fix.** `worker/root_prompt.py` lets such a thread take one step, which ends at the handler's first instruction, and looks up whose that is. The exit then counts as a crash.
That is ROOT's own verdict: `root -b -q` exits with 129 or the like whenever this handler has run, even within a macro's `TRY`. Any status but 0 is still the script's affair.

With ROOT 6.40, nine crashes at the prompt now fail: `SEGV`, `FPE`, `ILL` and `BUS`, with the message hidden, before `| tee`, and within `TRY`.
Seven sound scripts commit, among them a JVM inside ROOT, a macro's own handler that takes 500 faults, and `root -b -q crash.C || true`. The tester's script holds, also with `--control`.

**Cost.** A macro that crashes at the prompt after it has written everything now fails, as any other crash does, until `may_fail` has `"root.exe:SEGV"`. Each fault of any program costs one `readlink` more.

**Why no fix is possible for the rest.** The test's program jumps out of its handler and exits with 0. It is faulty if the fault was a bug, and sound if it was a probe, with the same text.
A second model tester put a crash reporter in front of ROOT's handler, and that commits too if it calls that handler or raises the signal again: the fault itself enters another's code. No fix was tried for it.
An error that is no signal, such as a C++ exception at ROOT's prompt, is likewise one that the program has received and let pass.

**Test.** `tests/worker/test_root_prompt.py`, which has that sound twin too. `test_a_program_that_catches_its_own_crash_fails_the_attempt` is expected to fail.
