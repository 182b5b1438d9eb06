# The default `may_fail` excused a `grep` or a `cmp` whose failure mattered

**Found** by a model tester. `echo "luminosity=$(grep luminosity log | cut ...)"` committed an output with no number, and so did `cmp a b && ...`.

**Cause.** The default excused status 1 of every `grep`, `diff` and `cmp`.

**Fix.** The default is empty. Status 1 is no failure only with `grep -q`, `grep -c`, `cmp -s` or `diff -q`, which the tracer reads at the program's start. [An empty default alone](../owners-excuses.md#wrong-guesses) failed too many sound scripts.
Stored campaigns keep their entries, and a repeat of their submission is still taken for one.

**Open.** A fault that `java` catches is still excused. Java takes such faults in normal work, so the alternative is a line for every Java program.

**Tests.** `test_by_default_only_an_answer_that_was_asked_for_is_no_failure` in `tests/worker/test_real_faults.py`; `tests/formats/test_stored.py` for the repeat.
