# Where namespaces are refused, as in a container, a payload could read the cluster's tokens

**Found.** By a model tester. The payload printed the digest of the operator's token.

**Cause.** The worker only logged that it could not hide them.

**Fix.** It then uses Landlock, which needs no namespace and no privilege. With neither, it refuses
to start unless it has `--no-hide-secrets`.

**Test.** `tests/worker/test_pilot.py`, `test_a_command_finds_no_way_to_the_secrets` and
`test_a_worker_that_cannot_hide_the_secrets_does_not_start`. It failed before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** Landlock can only allow. So each command lists the folders above `secrets/` as it starts,
and cannot read what is made directly in them later. It cannot mount. Kernels before 5.19 that
forbid namespaces need the option.

**On the way.** Refusing alone would have stopped the README's example in a container. Any Landlock
ruleset forbids links and renames between folders unless it grants them, which is why 5.19 is the
least.

The first version applied the rules after it had opened the redirects, so `"<", TOKEN` still read
the token. Reading the change again showed that, and
`test_a_secret_cannot_be_a_commands_standard_input` now does.
