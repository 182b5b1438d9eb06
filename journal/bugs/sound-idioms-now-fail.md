# Loops that end on a false test failed, though no program in them had

**Fixed.** [Statuses alone](../statuses-alone.md) decide now: such a stage counts by the rule, and the line that the failure prints excuses it.

**Until then it was open.** Only where the stage is a script file that ends on a false test. The rest is fixed.

**Found** by a model tester. `while read n q; do [ $q = good ] && echo $n; done | sort` failed whenever the last line was not good. So did a `grep` without a match
in `<(... | sort)` under `pipefail`, or under `xargs sh -c`. 0.2.0 committed them all.

**Cause.** A subshell's own 1 was excused only within `$(...)`, and a shell that was started as a program passed no answer on. The `<(...)` was [the race](loop-over-grep-fails-at-random.md).

**Fix.** Every shell passes on its last command's verdict. A subshell's own 1 is taken for a false test, unless the script says `exit 1` or `return 1` and has no test before an `&&`.

**Which way the rule goes.** `exit 1` and a false test make the same system calls, so only the text can tell, and only if it has just one of them. If it has both, the task commits:
a sound campaign must survive the upgrade, and `pipefail` catches [the broken one](dropped-status-unseen.md). A script file's own 1 always counts. It is that program's verdict, it would
fail the task if the file were the command, and `./job.sh | tee log` is the commonest way to lose a failure. A test in a sourced file is not seen either, if the script itself says `exit 1`.

**Test.** `tests/worker/test_pipelines.py`: the new sound scripts failed before the fix. `test_a_script_file_may_end_on_a_false_test` is expected to fail.

**Rerun.** The script and its control hold.

**Cost.** A subshell that ends with 1 for another reason, such as `set -u`, commits unless the script says `exit 1`, as it did in 0.2.0. `sh -c 'grep -q x f || exit 1' | sort` moved from the broken scripts to those expected to fail.

**On the way.** The first version excused every subshell's 1. Two older tests, of `(echo half; exit 1)`, showed that it gave up more than it had to. Taking a message on standard error for the sign of
a failure was rejected, since sound loops report their progress there.
