# The word DEBUG after a `trap` let a sourced `set +e` hold

Found by a model tester, on real processes.

**How it showed.** With `--log-level DEBUG`, a cut `zcat` committed.

**Cause.** The search for a script's own `DEBUG` trap ran across lines.

**Fix.** It ends with the `trap` command.

**Test.** A case of `test_nor_can_it_if_the_script_has_its_own_ways_with_errors`.
