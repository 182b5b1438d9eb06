# Where `ptrace` is forbidden, a command that took TERM and exited with 0 committed half an output

**Found.** By a model tester. Under a filter that refuses `ptrace`, "first half" committed.

**Cause.** The seccomp watch sees how processes end, and not the signals that they survive. The
worker fell back on it unasked.

**Fix.** Such a worker runs no command of a campaign with `trace_processes`, and `failures` says
why. An operator who accepts the weaker watch says `--no-require-ptrace`, and then [has this bug as
before](no-ptrace-misses-signals.md).

**Test.** `tests/worker/test_pilot.py`,
`test_without_ptrace_a_traced_command_does_not_start_unasked`. It failed before the fix.

**Rerun.** The script holds, by the refusal. Its control holds.

**Cost.** Sites that forbid `ptrace` need the option.

**On the way.** Two ways to see the signal were thought through and dropped. A filter on
`rt_sigreturn` shows only the handler's mask, which shells and Go fill. Faking `sigaction`, so that
TERM kills, would change what sound programs do.

The first version could take a command that failed to open its standard input, before it was traced,
for a machine without `ptrace`. The command now waits for the keeper before it opens anything.
