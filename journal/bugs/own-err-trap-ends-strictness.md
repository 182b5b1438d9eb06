# Open: a script's own `ERR` trap lets a sourced `set +e` hold

Found by a model tester, on real processes.

Its trap replaces that of [the fix for sourced files](sourced-file-ends-strict-mode.md). A test in tests/worker/test_bash_rules.py is expected to fail.
