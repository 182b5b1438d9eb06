# A pipeline whose first stage failed committed a cut-off output

**Found.** By a model tester. `sh -c 'gzip -dc FILE | tr a-z A-Z'` on a cut-off archive committed
half of the bytes.

**Cause.** A shell reports only a pipeline's last stage, and the manual only advised `pipefail`.

**The first fix was the wrong kind.** It refused a `-c` script that had a pipeline and did not say `pipefail`. That was too wide: eleven
of the testers' own scripts had a harmless pipeline, and [bars that were no pipes](no-pipeline-refused-as-one.md) were refused too.
And it was too narrow: it could not see files, [`<(...)`](cut-output-still-commits.md) or [here-documents](guards-let-cut-output-through.md).

**Fix.** Every command is accepted, and the tracer fails the attempt when a shell drops a stage's failure (`worker/pipelines.py`). A
stage is a shell's child that is born with both ends of a pipe, which another process then takes for its input. So `$(...)`, `a > >(b)`
and Python's `subprocess` are none, and their statuses stay their parents' business. [The manual](../../docs/concepts/failures.md#how-an-attempt-ends) lists the
exits that are taken for answers. The failure says how to let a stage fail, and `CAROUSEL_PIPEFAIL=0` turns the rule off.

**Test.** `tests/worker/test_pipelines.py`, with broken and sound scripts under dash and Bash. Before the fix the broken ones were refused, or committed.

**Rerun.** The script holds, now because the attempt fails. Its control holds.

**Cost.** A stop at each exit other than 0 and each redirection of input or errors, and a look at the descriptors of each child of a shell:
see [the figures](../cost-of-the-workers-guards.md). A stage that fails aloud and harmlessly, such as `find` in a folder that it may not read,
now fails an attempt that 0.2.0 committed. So did [a loop that ends on a false test](sound-idioms-now-fail.md), at first.
Where processes are not traced, nothing is seen, and [only `pipefail` helps](dropped-status-unseen.md).

**On the way.**

- A rule at run time had been rejected, since set-up scripts that users cannot edit are full of failing probes. That was half right. Failing every
  writer to a pipe would hit them all, but most probes are no stages, or write nothing, or hide their errors.
- The first version passed its own list of idioms, and failed `bash -l` on the first real profile: pyenv has `$(type -p greadlink readlink | head -1)`, which
  prints an answer and exits with 1. After that, pyenv, an Autoconf `configure`, `config.guess`, bash-completion, `ldd`, `zgrep`, Git's scripts and Make all passed.
- Whether the shell still holds the pipe when the stage exits is a race, and `grep` closes its output before it exits. The moment of birth has neither fault.
- Running the list again and again as an ordinary user showed a race, in 2 of some 300 runs: a middle stage that ended before the next had begun was taken for the last. After that fix, some 2,400 runs had no wrong verdict.
- Dash undoes the `2>/dev/null` of a program that it has not found before it exits, so redirections of errors are noted as they happen.
- Whether a shell has `pipefail` on cannot be seen from outside, so the word is looked for in its arguments and its file. A script that gets it from
  a sourced file, and then handles a stage's failure, is failed, and told why.
- The list was also run under BusyBox, which passed, and zsh. That writes a few bytes of its own in each child, so no stage of it has written nothing, and two of the sound idioms [failed](excused-probes-fail.md).
- Turning `pipefail` on unasked would break `cmd | head`, and dash lacks it.
