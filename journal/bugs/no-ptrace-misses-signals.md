# With `--no-require-ptrace`, a trapped signal and a crash under `SA_NOCLDWAIT` go unseen

**Fixed.** The watch without `ptrace` [is gone](../statuses-alone.md): such a machine runs only campaigns that ask for no trace.

**Until then it was open.** Model testers found [the first](r14-trapped-signal-commits.md), and the second is what is left of [another](fallback-misses-unreaped-crash.md). A worker
without that option has neither.

**Why there is no fix.** An unprivileged process that may not trace has `/proc` and seccomp. `/proc` shows a signal only while it is pending or its handler runs, which may be
microseconds, and counts none. Seccomp shows only system calls, and the delivery of a signal is none. A program whose handler sets a flag makes one call that a finished run does not,
`rt_sigreturn`, and that names neither the signal nor its sender: shells and Go make it all the time. Holding it is unsafe too, since a second signal would make it fail.
So a run that was told to stop cannot be told from one that ended. Failing each program that *has* a handler for TERM would fail Bash scripts with a trap, Java and Go.

A child that the kernel reaps leaves nothing behind, and `/proc` does not show `SA_NOCLDWAIT`. Holding each `sigaction` would show it, but a shell calls that while its children
end, and a held call then fails with EINTR.

**Test.** `tests/worker/test_unwatched.py` has one for each, which is expected to fail.
