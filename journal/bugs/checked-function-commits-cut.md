# `main || exit 1` goes on after a failure inside `main`

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

Found by a model tester, on real processes. It committed 93,853 of 300,000 lines. So do `if ! main` and `( ... ) || exit 1`, and so does 0.4.0.

**Cause.** Within a command whose status is tested, Bash ignores `-e` and runs no `ERR` trap.

**Tried.** `set -e` inside the function changes nothing, nor does a subshell. Only a `DEBUG` trap still runs there, and that [fails sound lines](failure-before-and-commits.md).

**Why no fix is possible.** `main() { rm stale; reco; }; main || exit 1` is sound, and has the same form and statuses. Scripts also rely on this rule for `set_up || true`.

**Test.** `tests/worker/test_bash_rules.py` has the expected failure, and its sound twin.
