# A failure in `echo "$(...)"` does not end a script

**Open.** **Found** by a model tester. `echo "$(zcat cut.gz)"` commits what it got.

**Cause.** Bash drops the status of a substitution in a command's word.

**Tried.** The `ERR` trap does run within the substitution, and can report it. That caught both broken lines, and spared `... || true` and `if [ -n "$(which x)" ]`. It failed six sound lines of eight.
Two of those are even guarded: `if (( $(pgrep -c x) > 0 ))` and `grep -q a <<< "$(which x)" || true`. The others were `case $(which x)`, `$(zgrep -c ...)`, `$(expr 1 - 1)` and `for f in $(ls *.root)`.

**Test.** `tests/worker/test_bash_rules.py`, which is expected to fail.
