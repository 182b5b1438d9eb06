# A failed job committed if its shell had not marked it as one

It was thought narrow, but took only plain use: `while read f; do ( zcat $f > o ) & done < list; wait` committed 235,754 of 588,895 bytes. So did `a | ( b ) & wait`.

**Cause.** The kernel has no notion of a job. [The worker read the marks](../statuses-alone.md#what-a-job-looks-like) that POSIX prescribes. Under `set -m` there are none.
Within another job, or in a subshell of Bash, only the input from `/dev/null` is left, and Bash omits that where any input is redirected. The marks also misled the other way: `( trap '' QUIT; exit 1 ) || true` failed.

**Tried.** Four other signs were read from `strace` of three shells. The parent's `wait4` is the same for `a` and for `a & wait` in Bash. Stopping at each `sigaction` would show
that Bash ignores QUIT twice in a job and once otherwise, but costs a stop in every child, rests on an accident of one shell, and says nothing under `set -m`. A process group
of its own marks foreground commands too, under `set -m`. Counting every child of such a shell would fail each `test || fallback` in a script that is run with `&`.

**No rule on statuses can do it.** `a || true` and `a & wait` make the same processes, with the same statuses, in the same order. One fact has to come from the shell.
An exported function `wait` could report its jobs, but it would change every command's environment, and be lost to `env -i` and containers. It was not built.

**Cure.** A job is what the shell's `$!` names. Bash and zsh export that variable to their modules, so `worker/shell_memory.py` finds it in the shell's memory, even in a stripped program.
It is read only after the shell's last child has failed: at the shell's `CHLD`, which both block until they have set it, or in its next child. For these shells the marks no longer count, unless they start another program first.

One trap is in Bash's source: within a job, `$!` names a `$(...)` from the fork until just after `CHLD` is unblocked. So a shell whose `$!` names the failed child is followed to the next call that it begins with `CHLD` unblocked.
Thirteen scripts that race in these ways ran 150 times under each shell, on a loaded machine, and all 3,900 verdicts were right.

**What is left.** A static or 32-bit Bash or zsh has only the marks. The lookup reads pages of the program that the loader has already read. If they have been evicted, from a FUSE file system whose server
is itself stopped for the tracer, both would wait. That was not seen under Apptainer.

**Tests.** `test_a_job_is_seen_even_if_its_shell_does_not_mark_it` and `test_what_only_looks_like_a_job_of_bash_is_none`, in `tests/worker/test_roles.py`.
