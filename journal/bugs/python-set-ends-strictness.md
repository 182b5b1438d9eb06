# Python's `set()` in a script let a sourced `set +e` hold

Found by a model tester, on real processes.

**How it showed.** A cut `zcat` committed.

**Cause.** Before a `(`, it passed for a Bash function named `set`, beside which no alias can be used.

**Fix.** A definition counts only where a command can begin.

**Test.** A case of `test_nor_can_it_if_the_script_has_its_own_ways_with_errors`.
