# Words that only looked like `set +e` let a sourced function's hold

**Ended** by [the usual list and its two companion rules](../cut-outputs.md). The rest of this entry describes 0.5.0.

Found by a model tester, on real processes. 0.4.0 has it too. **Open** for a comment with a quote in it.

**How it showed.** A cut output committed after a sourced function's `set +e`, if the script had `reco --set beam=e+e-`, or `true # the site's setup does set +e`.

**Cause.** Either passed for the script's own `set +e`, which must hold.

**Fix.** A `+` after a letter or digit is no option of `set`.

**Tried for the comment.** Comments were found by reading the script's quotes from its start. That caught it, and failed two of 24 sound scripts, such as `: "$(: " # ")"; set +e; false`. Only Bash's own parser tells them apart. It was not kept.

**Test.** Cases of `test_nor_can_it_if_the_script_has_its_own_ways_with_errors`, and an expected failure in `tests/worker/test_bash_rules.py`.
