# Cut-off outputs committed after a clean-up, in `>(...)` and in a job with `&`

**Fixed.** [Statuses alone](../statuses-alone.md) decide now: a stage or job counts whatever its script says. A status that a program reaps and ignores is that program's decision.

**Until then it was open.** Only where a program, or a script that says `wait` or sources a file, reaps its child and ignores the status, for zsh's jobs, and for a job that [passes for a probe](dropped-status-unseen.md). The rest is fixed.

**Found** by a model tester: ten scripts committed 8,410 of 20,000 lines, as in 0.2.0. Among them were `( zcat x > o; rc=$?; rm -f tmp; exit $rc ) | tee log`, `tee >(gunzip > y)`,
`zcat x > fifo & sort fifo`, and any script with the word `pipefail` in a comment or its path.

**Cause.** Only a stage's last command was asked. A `>(...)` or a job counted only if it fell to the keeper, and a shell reaps them if it lives long enough. And the mere word switched the watch off.

**Fix.** A shell that ends with a status other than 0 counts if any program in it has failed, unless its status is a `grep`'s no. That replaced the special case for `xargs`. A `>(...)` is judged
as a `<(...)` is. A job is known by the signals that its shell makes it ignore, and counts if the script cannot have waited. Only `-o pipefail` or `setopt` switches the watch off, and never under dash.

**Test.** `tests/worker/test_pipelines.py`: the new broken scripts, `test_a_job_that_its_shell_merely_reaps_was_not_waited_for` and the test after it failed before the fix. `test_every_dropped_failure_is_seen` has what is left, with two cases of `test_a_failed_job_is_seen_in_any_shell_however_quiet`: zsh, and the probe. No fix was tried for those.

**Rerun.** Nine of the ten fail as they should. `popen` still commits. The control holds.

**Cost.** A loop in which a program failed aloud, and which then ends on a false test, now fails. So does a script that handles a failed pipeline under a dash that is new enough to have `pipefail`.
A `>(...)` gains the excuses of a stage.

**On the way.** Python reaps a forgotten `Popen` as it exits, with the same call as a `wait()` whose answer is checked, and the same goes for a shell's `wait`. Asking whether the job's parent ignores `INT` too
would have been a new race, since Bash sets a handler for a moment before each wait. So the child is asked, at its birth.
