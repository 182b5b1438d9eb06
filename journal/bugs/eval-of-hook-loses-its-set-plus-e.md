# An evaluated hook lost its `set +e`

Found by a model tester, on real processes.

A sound script stopped, since [the fix for sourced files](sourced-file-ends-strict-mode.md) made it strict again. A script with `eval` no longer gets that trap. The test is in tests/worker/test_bash_rules.py.
