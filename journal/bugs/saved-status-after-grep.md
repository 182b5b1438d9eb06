# A script that exits with its failed program's 1 commits, if a `grep` said no in between

**Fixed.** [Statuses alone](../statuses-alone.md) decide now: a stage's status is its own, whatever it ran last.

**Until then it was open.** One fix was built, and dropped.

**Found** by a model tester. A script file that is piped to `tee` says `reco > log; rc=$?; n=$(cat log | grep -c WARNING); exit $rc`. With status 1 and no warning, it commits. So it does in 0.2.0.
For a while it failed as it should, until [a `grep`'s no was followed into subshells](handled-failures-blamed.md). With a bare `$(grep -c ...)` it always committed.

**Cause.** The script's last child ends with a `grep`'s 1, so the script's 1 passes for that answer, and no earlier program is blamed.

**What was tried.** An earlier program was blamed whenever it had the script's own status. That caught this script, and failed three sound ones of the tests, among them
`for f in absent present; do cat $f || continue; grep x $f; done | sort`. Doing so only after a `$(...)` was rejected untried: a script file that says `cat absent || true; n=$(cat log | grep -c x)`
is sound, commits in 0.2.0, and starts the same processes with the same statuses.

**Test.** The case with `exit $rc` in `test_every_dropped_failure_is_seen`, in `tests/worker/test_pipelines.py`, is expected to fail. With `pipefail` in the outer script, the shell reports the failure itself.
