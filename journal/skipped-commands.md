# A breakpoint shows that Bash has skipped a command

**Problem.** After some errors Bash skips the rest of a command and goes on with the next one. No process fails, and no `ERR` trap runs.
A script's own lines [are one command](bugs/script-goes-on-after-an-error.md), so there is no next one. That leaves `bash FILE`, `source` and `eval`.

The first rule looked in the log for Bash's English message about arithmetic. It was patched for expressions of two lines, and then still missed `${x.root}`.
It also missed every message that was translated or sent to a file. It failed a sound task that only printed such a message.

**Decision.** Bash has one way to skip a command: it calls `jump_to_top_level(DISCARD)`. It exports that function for its loadable modules, as it does `$!`.
So the tracer puts a trap at the function's first instruction, and reads the argument. The attempt fails unless `may_fail` has `skipped:1`. The phrases are deleted.

| under `bash FILE` | the message in the log | the breakpoint |
| --- | --- | --- |
| `$((08))`, an expression of two lines, `declare -i n; n=1/0` | seen | seen |
| `${x.root}`, `a[-5]=1`, a bad `${!x}`, `${x:1:-5}`, an assignment to a read-only variable, `failglob`, `shift 1 2`, `FUNCNEST` | missed | seen |
| any of these with `2> log` or `2>&-` | missed | seen |

The tests of this table pass with Debian's Bash 5.2, conda-forge's 4.4, and a 5.2 that was built with link-time optimization. That build inlined no call of the function.

## The options

| option | why it lost |
| --- | --- |
| More phrases, or any line with Bash's prefix `FILE: line N:` | The prefix is translated too, and a redirection hides it. Harmless notices such as `Terminated` have it |
| POSIX mode, a subshell, or one command around the file | Each [changes what sound scripts do](bugs/sourced-file-goes-on-after-error.md) |
| A mark in `funcnest`, which Bash clears after the jump | Bash does not clear it under `source` or `eval`. This was reasoned, and not run |
| A trap at libc's `longjmp` | Every `[` and `return` would stop. This too was only reasoned |
| A hardware breakpoint | It worked, and changes no memory. But the first one took 30 ms to set, and a fork does not inherit it. A script with no `#!` runs in a fork |

## Details

- The trap is set at Bash's `getppid`, and not at its exec. Until the loader has run, no page is in memory, and a page may come from a FUSE server that waits for this tracer.
  By then Bash has set up its signals, with code that lies beside the function. In 24 runs from a fresh `squashfuse` mount, whose server was traced, each error was seen and none hung.
- `exit` calls the same function. The tracer then removes the trap, and puts it back at the shell's next system call. An error in an `EXIT` trap prints its message before it jumps, so it is seen.
- A subshell ends at such an error, with status 1. The attempt fails all the same, since `echo "$(source FILE)"` would otherwise become a usual failure.
- The name is found through the program's hash table. The scan that had found `$!` took 1 to 2 ms, which every script would now have paid.

## Cost and limits

To find the function and set the trap takes 0.2 ms of CPU for each Bash that starts, and there is one further stop. Each `exit` has two further stops.
Three runs of `bench/task_cpu.py`, in turn and under a load of 200, could not tell the versions apart: a pipeline took 37, 39 and 33 ms before, and 39, 41 and 31 ms now.
The row with 100 redirections took 43, 35 and 42 ms before, and 42, 41 and 53 ms now. The row with no shell varied by half.

A sound script in which Bash skips a harmless command needs the entry, now also if it hides the message. [No rule can spare it](cut-outputs.md#what-no-rule-can-decide).

The trap needs x86-64, a traced campaign, and a Bash that is linked dynamically. The phrases had needed none of those, so other machines lose the rule for arithmetic, which no release had.
No other machine was at hand, and code that rewrites instructions should not ship untested.

A builtin that fails with no `-e`, such as `cd absent` or `echo > absent/x`, skips nothing. It gives the script a status, and so stays a limit.

**Tests.** `tests/worker/test_bash_rules.py`. The last commit with the phrases is `81d249f5`.
