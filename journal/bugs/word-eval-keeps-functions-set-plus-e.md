# The word eval in a comment let a sourced function's `set +e` hold

Found by a model tester, on real processes.

**How it showed.** A cut `zcat` committed.

**Cause.** Any such word turned the guard at failures off.

**Fix.** [Only an `eval` that runs does](sourced-file-ends-strict-mode.md).

**Test.** A case of `test_nor_can_it_if_the_script_has_its_own_ways_with_errors`.
