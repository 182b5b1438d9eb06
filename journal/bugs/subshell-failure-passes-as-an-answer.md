# A subshell's own failure passed for `grep -q`'s answer

A model tester of the fixes found it, with a script of this name. `echo "$(grep -q END f || exit 1; ...)"` committed.

**Cause.** A subshell with its last child's status inherited that child's excuse. Also, the pattern after `-e` passed for an option.

**Fix.** A subshell inherits only the answer of `grep -c`, which is printed. The first try let it inherit none, and `n=$(a | grep -c x)`, which many scripts have, then failed.

**Left.** `$(grep -c END f || exit 1; ...)` looks the same from outside, and passes.

**Test.** `tests/worker/test_real_faults.py`, `test_by_default_only_an_answer_that_was_asked_for_is_no_failure`.
