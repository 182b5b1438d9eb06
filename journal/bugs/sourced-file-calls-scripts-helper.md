# A sourced `set +e` held if the file called a function of the script, or beside Python's `set()`

Found by a model tester, on real processes.

**How it showed.** A cut `zcat` committed.

**Cause.** The function's `eval` cleared the note of the `source`. And `seen = set()` before a `(` passed for a Bash function named `set`.

**Fix.** The note is put back as the file returns. A definition counts only where a command can begin.

**Test.** Two cases of `test_nor_can_it_if_the_script_has_its_own_ways_with_errors`.
