# A script goes on after an error in arithmetic under `source` or `eval`

**Open.** **Found** by a model tester. A sourced loop over `$((08))` commits two of its four lines.

**Cause.** Bash drops that command and reads the file's next, with no `ERR` trap, unless it is a subshell or in POSIX mode.

**Tried.** Each of those caught both broken scripts, and failed sound ones. In a subshell `$$` is another process: `pkill -P $$`, a trapped `kill -USR1 $$` and `/proc/$$/fd/5` all failed.
POSIX mode refused a function with a dash in its name, and `source FILE` for a file in the working folder.

**Test.** `tests/worker/test_bash_rules.py`, which is expected to fail.
