# Where `ptrace` is forbidden, the crash of a young child whose parent ignores CHLD went unseen

**Found.** By a model tester. A Perl wrapper's child died of SEGV within a quarter of a second, and
half an output committed.

**Cause.** The seccomp watch learns of children at a `wait`, a `kill` or a timer, and the kernel
reaps this one at once.

**Fix.** The worker no longer uses that watch unasked: see [the trapped signal](r14-trapped-signal-commits.md). With
`--no-require-ptrace`, it looks at each process that waits, signals or exits. If one ignores CHLD, the attempt ends as the
worker's own trouble, and says why, so the task can run where `ptrace` is allowed.

**Test.** `tests/worker/test_unwatched.py`, `test_a_crash_under_a_parent_that_ignores_its_children_commits_nothing`. It failed before the fix.

**Rerun.** The script is not set up: its worker lacks the option, so it runs no task, and the campaign never comes to rest. A copy
that gives the option committed "half" three times before the fix, and commits nothing after it. The control holds.

**Cost.** On such a worker, a sound program that ignores CHLD needs `trace_processes = false`.

**On the way.** No way was found to see the death itself. Holding each `execve` or `fork` would show most such children, but a signal could
then make a shell's call fail with EINTR. A parent that sets `SA_NOCLDWAIT` still hides a crash, since `/proc` does not show that flag:
[that stays open](no-ptrace-misses-signals.md).
