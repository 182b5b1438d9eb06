# A script's function failed when it was handed to `sh`

Found by a model tester, on real processes.

**How it showed.** In a script with `eval` and `.`, `sh -c "$(declare -f f); f"` had a bad substitution.

**Cause.** The aliases that note a `source` stay in a function's text, and only Bash could expand them.

**Fix.** They expand to nothing where the script's own variable is not set.

**Test.** The case with `declare -f` in `tests/worker/test_command.py`.
