# A failed stage still commits where nothing is traced, or where it passes for a probe

**Fixed.** [Statuses alone](../statuses-alone.md) decide now, and nothing passes for a probe. With no trace, a `script` gets `pipefail`.

**Until then it was open.** It is what [the rule for pipelines](r13-pipeline-commits-cut-output.md) leaves, and e457525 has it too. `bash -eo pipefail` cures them, but for `<(...)`.

- With `trace_processes = false` or `--no-require-ptrace`, the keeper sees no birth and no redirection. A seccomp listener could hold `fork` and `dup2`, but a signal
  that comes before the keeper has heard makes a held call fail with `EINTR`, which shells take for an error.
- A stage that exits with 1 and has written nothing, or fails within its first KiB under `2>/dev/null`, is taken for a probe. Nothing that the kernel shows tells
  `zcat absent 2>/dev/null | gzip` from `ls absent 2>/dev/null | wc -l`, and set-up scripts are full of the second.
- A subshell's `exit 1` passes, if no program in it has failed, where the script also has a loop, an `&&` or a sourced file, or if its last program was a `grep` that found nothing. It makes the same system calls as a
  loop that ends on a false test or on such a `grep`. [The rule sides with the loops](sound-idioms-now-fail.md), which 0.2.0 committed. Any other status counts.

**Test.** `tests/worker/test_pipelines.py`, `test_every_dropped_failure_is_seen`, which is expected to fail.
