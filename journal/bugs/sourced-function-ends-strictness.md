# A sourced function's `set +e` held in three further ways

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

**Open** for two of them. Found by a model tester, on real processes. Each committed a cut output.

**A `set +e` in a comment** passed for the script's own. That is fixed: comments are left out, unless they might be the end of a quoted text with code after it.
The tests are cases of `test_nor_can_it_if_the_script_has_its_own_ways_with_errors`, and of the sound lines after it.

**The failure is in another sourced function.** No fix is possible: `f() { set +e; }; g() { which absent; set -e; }` is a sound library with the same form. A trap that also turns `-e` on in sourced code fails it.

**The sourced file has its own `ERR` trap**, which replaces ours. Adding ours to it again after each `source` was tried. It stopped the faulty script, and also
[its sound twin](sourced-file-ends-strict-mode.md), `lenient; COMMAND; strict`, which commits today and in 0.4.0. It was not kept.

**Test.** `tests/worker/test_bash_rules.py` has an expected failure for each that is open.
