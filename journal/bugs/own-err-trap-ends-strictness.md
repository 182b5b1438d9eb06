# A script's own `ERR` trap let a sourced `set +e` hold

Found by a model tester, on real processes.

**How it showed.** `zcat cut.gz` failed after such a set-up file, and its output committed. So it did in a script with its own `set +e` or `eval`.

**Cause.** [The fix for sourced files](sourced-file-ends-strict-mode.md) lives in an `ERR` trap, which the script replaced, and it left out scripts that may turn `-e` off themselves.

**Fix.** Aliases that last only while Bash reads the script's lines. One adds our line to the script's `ERR` trap. In a script that may turn `-e` off, another notes it before each `source`, and a `RETURN` trap puts it back.

**Test.** `test_nor_can_it_if_the_script_has_its_own_ways_with_errors`, and the one after it.

**Cost, and what else was considered.** An alias needs an earlier line, and `LINENO=0` did not undo that under Bash 4.4 or 5.2, so such scripts run in an `eval`. Set from within a function, a `RETURN` trap fired too early, so scripts with one, or a `DEBUG` trap, get no alias. Still open: a script with its own `set +e` or `eval` keeps a `set +e` that comes from within a function.
