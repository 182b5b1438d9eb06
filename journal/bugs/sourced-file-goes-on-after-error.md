# A script goes on after an error in arithmetic under `source` or `eval`

**Ended** by [a breakpoint in Bash](../skipped-commands.md), which has replaced the fix below. That fix let a bad substitution under `bash FILE` commit a cut output.

**Found** by a model tester. A sourced loop over `$((08))` commits two of its four lines.

**Cause.** Bash drops that command and reads the file's next, with no `ERR` trap, unless it is a subshell or in POSIX mode.

**Tried.** Each of those caught both broken scripts, and failed sound ones. In a subshell `$$` is another process: `pkill -P $$`, a trapped `kill -USR1 $$` and `/proc/$$/fd/5` all failed.
POSIX mode refused a function with a dash in its name, and `source FILE` for a file in the working folder.

**Tried next.** Bash 4.4 and 5.2 run `command_not_found_handle` as a subshell with no fork, if its command is all of `bash -c`. A script that is run from there keeps its `$$`, and does stop.
But it is then inside a function. `declare -g` set another variable than the script read, and `(return 0) || main` never ran `main`. Both are wrong results in silence.

Bash's message in the log is no guide either. The handled `r=$(echo $((1/0))) || r=0` prints the same, and `2> log` hides it.

**The twin.** A sourced `echo "rate $((n / seconds))" >&2` has this error whenever a task is quick, and its output is whole. 0.4.0 commits it. Bash drops one command in both cases, before that has made any call which could show what it was for.

**Fix.** The twin shows that no rule can spare the sound line. It does not show that the error must pass, and the same line already failed in the script itself.
So a shepherd looks for Bash's message in all that a command prints, and fails the attempt unless `may_fail` has `arithmetic:1`. That also covers a `bash FILE` that the script runs.
Messages of `((`, `[[` and `let` are spared, since those give a status. Of 16 kinds of bad line that were sourced under `bash -e`, nine went on, and all nine printed that message. Four of those were the spared kinds.
The twin and the handled `r=$(...) || r=0` now need the entry. A message that goes to a file, or is in another language, is still missed.

**Test.** `tests/worker/test_bash_rules.py`.
