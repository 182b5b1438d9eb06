# Cut-off outputs committed from jobs, and before a failed last stage

**Fixed.** [Statuses alone](../statuses-alone.md) decide now: functions, `timeout` and scripts with `wait` are no exceptions.

**Until then it was open.** For a job that is a Bash function or a `timeout` that runs out, in a script with the word `wait`, and where the script ignores that the last stage failed too. The rest is fixed.

**Found** by a model tester. 0.2.0 commits them all: `timeout 60 zcat cut > fifo &`, `g() { zcat cut; }; g > fifo &`, a job in a script that says "please wait" or has `wait` in its path,
`zcat cut 2>&1 | grep -v -e -warm`, and `zcat cut | tar x; echo done`.

**Cause.** A job was known by the signals that it ignored at its exit, and `timeout` has set handlers by then. Any `wait` between punctuation passed for the command, and `-warm` for `grep -m`.

**Fix.** A job's signals are also looked at as it starts a program. A `wait` beside a `-`, `/` or `.` is no command. An `-m` needs its number, and what follows `-e` is a pattern.

**Test.** `tests/worker/test_pipelines.py`: the new cases of `test_a_job_that_its_shell_merely_reaps_was_not_waited_for`, and the broken scripts with `grep -v`, failed before the fix. `test_every_dropped_failure_is_seen` has what is left.

**Rerun.** `job-timeout` and `grep-word` fail as they should. The two functions, "please wait" and `told-tar` still commit. The control holds.

**Cost.** None known.

**On the way.** Under Bash a function's subshell ignores only `QUIT`, as Bash itself does, and its programs ignore nothing, so the signals do not show that it is a job. `timeout 60 vmstat 1 &` is meant to run out, so that does not count.
Looking for `wait` only where a command begins was rejected untried: it would miss `trap wait EXIT`, and fail sound scripts. Nothing that the kernel shows tells `a | b; echo` from `a | b || echo`.
