# Handled failures and harmless jobs failed sound scripts

**Fixed.** [Statuses alone](../statuses-alone.md) decide now: only a stage's own status counts, and a harmless one is excused by the line that the failure prints.

**Until then it was open.** Where a stage ends with 1 on a false test, and a program in it had failed with 1 or after writing over 1 KiB. And where a script file cleans up after a `grep` that said no. The rest is fixed.

**Found** by a model tester: eight scripts that committed until [the rule was widened](cut-output-commits.md). Among them were `main() { nvidia-smi || echo no gpu; work; [ -n "$DEBUG" ] && ls; }; main | tee log`,
`grep ERROR log > errs &`, a watchdog whose `sleep` is killed, and `echo "Job #1"; set -o pipefail`.

**Cause.** A shell's failure was put down to any earlier child. A job had none of a stage's excuses. A `grep`'s no was not followed through `xargs`, `timeout` or a subshell. And a `#` in quotes began a comment.

**Fix.** A child before the last command is blamed only if it had the shell's status, or wrote more than a complaint. A job is judged as a stage is. A no is followed through all that pass it on. Quotes within a line are skipped.

**Test.** `tests/worker/test_pipelines.py`: each new sound script failed before the fix under Bash, but for the `timeout` that runs out, which guards [the next fix](cut-output-in-jobs.md). `test_no_harmless_failure_counts` has what is left.

**Rerun.** All eight commit. The control holds.

**Cost.** `{ tool || { rm tmp; exit 1; }; } | tee log` commits again, as in 0.2.0, if the tool wrote 1 KiB at most, its status was not 1, and the script has a loop, an `&&` or a sourced file.
It makes the same system calls as the `main` above. So does a job that passes for a probe.

**On the way.** Asking only the last command again would have let a cut-off output commit after any clean-up. Asking only for the same status would have lost a tool that breaks off with 2, before a `die`.
The tester also saw a line with `zcmp a.gz b.gz | wc` fail. Outside any worker too, `zcmp` exits with 2 if large files differ early, so it is a stage that fails harmlessly.
