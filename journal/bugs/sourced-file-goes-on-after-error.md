# A script goes on after an error in arithmetic under `source` or `eval`

**A limit**, which [no rule can decide](../cut-outputs.md#what-no-rule-can-decide). The manual states it, and its test now expects the commit.

**Found** by a model tester. A sourced loop over `$((08))` commits two of its four lines.

**Cause.** Bash drops that command and reads the file's next, with no `ERR` trap, unless it is a subshell or in POSIX mode.

**Tried.** Each of those caught both broken scripts, and failed sound ones. In a subshell `$$` is another process: `pkill -P $$`, a trapped `kill -USR1 $$` and `/proc/$$/fd/5` all failed.
POSIX mode refused a function with a dash in its name, and `source FILE` for a file in the working folder.

**Tried next.** Bash 4.4 and 5.2 run `command_not_found_handle` as a subshell with no fork, if its command is all of `bash -c`. A script that is run from there keeps its `$$`, and does stop.
But it is then inside a function. `declare -g` set another variable than the script read, and `(return 0) || main` never ran `main`. Both are wrong results in silence.

Bash's message in the log is no guide either. The handled `r=$(echo $((1/0))) || r=0` prints the same, and `2> log` hides it.

**The twin.** A sourced `echo "rate $((n / seconds))" >&2` has this error whenever a task is quick, and its output is whole. 0.4.0 commits it. Bash drops one command in both cases, before that has made any call which could show what it was for.

**Test.** `tests/worker/test_bash_rules.py`, which is expected to fail.
