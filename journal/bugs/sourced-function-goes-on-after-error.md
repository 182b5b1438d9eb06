# A sourced function went on after a failure, once a set-up file had said `set +e`

Found by a model tester, on real processes.

**How it showed.** Its cut output committed. So did any script that had the word `eval` (`word-eval-ends-strictness`).

**Cause.** `-e` was put back only at a failure in the script's own lines.

**Fix.** A `RETURN` trap also puts it back after each `source`, as [for scripts with `eval`](own-err-trap-ends-strictness.md).

**Test.** `test_nor_can_it_make_a_sourced_function_go_on`.

**Cost, and what else was considered.** A sourced function that relied on its file's `set +e` must say so itself. Bash runs no such trap for a `source` within a function.
