# Where `ptrace` is forbidden, the crash of a young child whose parent ignores CHLD went unseen

**Found.** By a model tester. A Perl wrapper's child died of SEGV within a quarter of a second, and
half an output committed.

**Cause.** The seccomp watch learns of children at a `wait`, a `kill` or a timer, and the kernel
reaps this one at once.

**Fix.** The worker no longer uses that watch unasked: see [the trapped
signal](bug-r14-trapped-signal-commits.md). With `--no-require-ptrace` the gap stays, and the manual
names it.

**Test.** `tests/worker/test_pilot.py`,
`test_without_ptrace_a_traced_command_does_not_start_unasked`. It failed before the fix.

**Rerun.** The script can no longer set its scene up: the worker refuses the tasks, so the campaign
never comes to rest. The test shows that the command does not start. The control holds.

**Cost.** As there.

**On the way.** Holding each `execve` would show most such children, but a signal could then make a
shell's `exec` fail with EINTR. It was not tried.
