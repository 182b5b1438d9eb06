# More sound scripts failed in a pipeline

**Fixed.** [Statuses alone](../statuses-alone.md) decide now: such a stage counts by the rule, and the line that the failure prints excuses it.

**Until then it was open.** Where a program fails harmlessly but aloud, or `pipefail` is set only in a sourced file. The rest is fixed.

**Found** by a model tester: ten scripts that 0.2.0 committed. Four were loops that end on a false test, in a script that also says `exit 1`. Others were probes: in a helper script under `$(...)`, before a `grep -q`, and `tty`.

**Cause.** [The rule](sound-idioms-now-fail.md) tried to recognise each way to write a test, and did not see sourced files. The search for a `$(...)` stopped at the first shell that was a program.

**Fix.** A subshell's own 1 counts only in a script that says `exit 1` and has no loop, no `&&` and no sourced file. That is enough, now that [any failed program in a stage counts](cut-output-commits.md).
All enclosing shells are asked for a `$(...)`. The 1 of `tty`, `ps` and `jq` is an answer.

**Test.** `tests/worker/test_pipelines.py`: the new sound scripts failed before the fix. `test_no_harmless_failure_counts` has what is left.

**Rerun.** Seven of the ten commit. `sourced-strict`, `two-globs` and `make-ignores` fail, and say which program did and how to allow it. The control holds.

**Cost.** In most long scripts, a subshell's `exit 1` with no failed program before it commits, as in 0.2.0.

**On the way.** `ls *.root *.hist 2>/dev/null | sort` looks just like `zcat cut.gz 2>/dev/null | sort`, and Make's `-ls *.tmp | xargs rm` like `cat absent | wc -l`. Two ways to see a sourced `pipefail` were rejected untried: a stop at each
`open` of every process, and reading the option out of Bash's memory. Leaving every script that sources a file to itself would end the watch for most real ones.
